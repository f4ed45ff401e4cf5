# Atomics that the compiler emulates lost updates between ranks

Status: refused, but for a place in the code that turns from private data to the block between two checks, and keeps the address in no register.

**Found by** an independent tester of the library.

**How it showed.** Under `!$omp atomic`, three ranks lost about 30% of their updates of a complex array. Real arrays were exact.

**Cause.** GCC puts such an update between `GOMP_atomic_start` and `GOMP_atomic_end`, which lock only their own process. So does libatomic for large objects.

**Fix.** libatomic's calls name their object, so one in the block is refused. The other two get no address, and GCC also uses them to end reductions of private variables.

So the library names the thread that is between those two, and the node notes a store fault of that thread, which ends the process. A writable page gives no fault, so the library write-protects the block
at the 1st, 2nd, 4th, 8th use and so on of each call site. The price is that an emulated atomic may not store even to a rank's own tile. A child of `fork` has its userfaultfd in another table of descriptors. Protecting from the program's thread hung there, so the thread that has the table does it.

**Why a rest is left.** Between two checks, a site that adds to the block and one that adds to a private sum make the same two calls, with no argument, and no fault. Only the page table can tell them apart, and it is the process's, not the thread's.
So an exact check must protect every writable page at every use. A loop over an 8 MB tile that reduces two private sums took 1.2 ms with no check before it, and 35 to 53 ms after one, on a busy machine. Every OpenMP model would pay that in each step.
Doubling pays it 20 times in a million steps, and catches a site that stays on the block before its uses have doubled. Across nodes, a contended page faults and is caught sooner.

**Registers narrow it.** The calls are not quite the same: for an `omp atomic`, GCC has the address in a register that outlasts the call, at `-O0` and `-O2`.
Checking whenever such a register points into the block would check every private reduction after a loop over a tile. So the set of those registers is a part of the site's name. A site that turns to the block is a new one, and is checked at its first use.
A steady site pays six comparisons. An address that is spilled, or is loaded inside the section as for a reduction's result, stays unseen: the frame's size is unknown, and its stale words would make ever new sites.

**A static libatomic** cannot be rebound, and two ranks counted 2,397,467 of 4,000,000. Exporting its four names from the library works only if `-lfdsm` comes before the archive. So the link flags have `--wrap` for them, which works in any order.
The wrappers pass the call to the shared libatomic, whose locks the process's other objects take, or to a copy inside the library on a host that has none. A program that is linked by a bare `-lfdsm` is not covered, and neither is a static libgomp.

**`omp critical`** excludes the threads of one process, by OpenMP's own rule. Two ranks counted 200 of 400. It cannot be refused like an atomic, since sound ranks guard their own tiles so, and one lock for the job would make those take turns. It has a row, `omp-critical`.

**Built, and taken out.** The two calls took a lock that the node's processes shared, and named their thread there. The node noted the pages that left it during a section, and ended the process if that thread then faulted to store to one.

| version | result |
| --- | --- |
| By page | It refused the first case in every run. But it killed sound ranks that reduced into their own rows of one page, and any that updated an imported page. A program that was paused in a private reduction stopped the others of its node |
| By comparing the bytes at the fault's address, and passing a paused holder if the process had never stored | It passed those three cases, but cannot be exact. The kernel does not tell a store's width, so a neighbour within 16 bytes can still end a sound program. A paused holder still stops every process that has stored. A page that returns before the thread runs on causes no fault, and the update is lost as before |

| other ways | against |
| --- | --- |
| One lock for the job | Every such reduction of every rank would take turns, with a round trip each |
| Refuse them while the block is mapped | Ends every program that reduces two private sums |
| Shut the thread out by a protection key | Signal handlers start with all keys shut, and it needs a handler for SIGSEGV |

**Test.** `client_block_objects`, with `emulated-atomics` and `omp-critical` for what is left. `packaging.home` has the static libatomic.

**Cost.** A large atomic object in the block is refused even if only one process uses it.
