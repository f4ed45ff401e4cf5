# Atomics that the compiler emulates lost updates between ranks

Status: open for OpenMP, refused for libatomic.

**Found by** an independent tester of the library.

**How it showed.** Under `!$omp atomic`, three ranks lost about 30% of their updates of a complex array. Real arrays were exact.

**Cause.** GCC puts such an update between `GOMP_atomic_start` and `GOMP_atomic_end`, which lock only their own process. So does libatomic for large objects.

**Fix.** libatomic's calls name their object, so one in the block is refused. The other two get no address, and GCC also uses them to end reductions of private variables.

**Built, and taken out.** Those two took a lock that the node's processes shared, and named their thread there. The node noted the pages that left it during a section, and ended the process if that thread then faulted to store to one.

| version | result |
| --- | --- |
| By page | It refused the first case in every run. But it killed sound ranks that reduced into their own rows of one page, and any that updated an imported page. A program that was paused in a private reduction stopped the others of its node |
| By comparing the bytes at the fault's address, and passing a paused holder if the process had never stored | It passed those three cases, but cannot be exact. The kernel does not tell a store's width, so a neighbour within 16 bytes can still end a sound program. A paused holder still stops every process that has stored. A page that returns before the thread runs on causes no fault, and the update is lost as before |

| other ways | against |
| --- | --- |
| One lock for the job | Every such reduction of every rank would take turns, with a round trip each |
| Refuse them while the block is mapped, or at any fault in a section | Ends sound programs, such as ranks that add into their own tiles |
| Shut the thread out by a protection key | Signal handlers start with all keys shut, and it needs a handler for SIGSEGV |

**Test.** `client_block_objects`, with `emulated-atomics` for OpenMP.

**Cost.** A large atomic object in the block is refused even if only one process uses it.
