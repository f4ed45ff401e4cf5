# Requests that were late after one failure

**Found by** the simulator's seeds with `--hosts 48 --weather one-failure --load clients`, and by tests on real processes.

| case | cause | now |
| --- | --- | --- |
| Seed 447: 1.68 s, where the simulator allows 1.67 | After the reset, a reader answered an invalidation through the dead host. It had had no dealings with that courier, and took 0.3 leases to give it up. Several such nodes in a row passed 2 s | Fixed |
| Seeds 333 and 1090: 1.1 s for a lock, with a lease of 0.4 s | No fault had struck. Dozens of threads stood in line for two locks, whose sections took tens of milliseconds. The simulator's bound shrinks with the lease, and a line does not | The check is unchanged |
| Seed 2949: the same wait, after a crash | Not traced further than the reset, whose wait for the lease ended after 0.42 s | |
| Seeds 810 and 4051895 | They no longer replay: any change of the protocol changes what a seed does | |
| Very many locks | Each shard's end and return walked through all the node's locks | Partly fixed |
| 400 and 1,000 nodes, and 64 GB on five | The lease is waited out first, and then each step of the reset waits for a processor | Open |

**The dead courier.** A batch with messages now races beside another way if neither its courier nor that way has been heard for 0.4 leases. In
`Cuts.DeadWriterThatWasAlsoACourierCostsOneFailure` the longest wait fell from 2.05 s to 1.58 s. It costs an empty batch or two, and a prompt answer, when an idle courier is first used.

**Many locks.** They are now listed by shard as well. On six real nodes of an overloaded machine, a process had been taking locks for 110 s, on its way to 200,000, when another node was killed.
The longest write took 11.9 s before and 3.0 s after, in one run each. No test shows this, since the simulator does not count processor time. Each tick, and each write or lock by that node's
processes, still walks through all its locks.

**Still open:** `busy-hosts-recover-late`, in which every turn is late. Nothing was tried: the lease leaves 0.7 s, and a shorter one would fence busy nodes.
