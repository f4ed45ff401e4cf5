# Atomics that the compiler emulates lose updates between ranks

Status: open.

**Found by** an independent tester of the library.

**How it shows.** Under `!$omp atomic`, three ranks lose about 30% of their updates of a complex array. Real arrays are exact.

**Cause.** GCC puts such an update between `GOMP_atomic_start` and `GOMP_atomic_end`, which lock only their own process. It fails in any shared memory.

**Considered, and not built.** Those functions get no address, and GCC also uses them to end reductions of several private variables.

| way | against |
| --- | --- |
| One lock for the job | Every such reduction of every rank would take turns, with a round trip each |
| Refuse them while the block is mapped | Ends sound programs |
| Shut the thread out of the block between the two calls, by a protection key | Not on every processor, and needs a handler for SIGSEGV in the user's program |

**Test.** `emulated-atomics`, in `client_block_objects`.
