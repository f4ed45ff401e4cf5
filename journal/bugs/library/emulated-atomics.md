# Atomics that the compiler emulates lost updates between ranks

Status: narrowed.

**Found by** an independent tester of the library.

**How it showed.** Under `!$omp atomic`, three ranks lost about 30% of their updates of a complex array. Real arrays were exact.

**Cause.** GCC puts such an update between `GOMP_atomic_start` and `GOMP_atomic_end`, which lock only their own process. So does libatomic for large objects.

**Fix.** libatomic's calls name their object, so one in the block is refused. The other two get no address, and GCC also uses them to end reductions of private variables.
They now take a lock that the node's processes share, and name their thread there. The node notes the pages that leave it during a section.
If that thread faults to store to one, or to an imported page, the node compares the bytes at that address with those that the page had. If they differ, it ends the process before the store.

**What a tester of the first fix found.** That did not compare. It killed ranks that reduced into their own rows of one page, and any that updated an imported page. A paused holder also stopped programs that never stored. Those now go on without their turn, and are ended if their first store comes just then.

| other ways | against |
| --- | --- |
| One lock for the job | Every such reduction of every rank would take turns, with a round trip each |
| Refuse them while the block is mapped, or at any fault in a section | Ends sound programs, such as ranks that add into their own tiles |
| Shut the thread out by a protection key | Signal handlers start with all keys shut, and it needs a handler for SIGSEGV |

**Still open.** The node sees only faults. It misses a page that leaves and is made writable again, for another thread or by a guess, before the section's thread runs on. An emulated read can be torn.
Ending the process for any page that leaves and returns during a section would end those whose section is in private memory. A static runtime, and Intel's `__kmpc_atomic_*`, are not seen.

**Test.** `client_block_objects`, with `emulated-atomics` for the rest.

**Cost.** A node's processes take turns at all such atomics. One may also be ended if another node changes a neighbour within 16 bytes. Once there has been a section, the node copies each page that it discards. The node loads one shared word at each discard and write fault, and hands its programs one more file.
