# Ranks pass steady strips themselves

Status: current.

## The problem

With [pulls](pulls.md) the ocean made about half of MPI's rate. A subcycle took 130 to 210 µs, of which 36 computed, since rank and node share a core and paid for each message and turn.
A probe with a given plan and no nodes gave the roofline, for 2 KB out and five in on 8 ranks:

| | one exchange, µs | of MPI |
| --- | --- | --- |
| A bare node runs the plan | 24 | 0.80 |
| The rank does, with page tables, and relays the sums | 18 to 20 | 0.89 |
| The same with protection keys | 5.6 | 0.96 |

## Options

| option | verdict |
| --- | --- |
| Protection keys | Raw calls and debuggers get round them, and not every processor has them |
| `mprotect`, which can only take rights away | A miss is a signal or `EFAULT`, and `/proc/PID/mem` ignores it |
| The node voids the arguments of the rank's calls, and waits for one in flight | It cannot tell a stopped rank from one that is inside the kernel, but by `/proc`, and a frozen cgroup would hold it up |
| **The rank uses its userfaultfd, and the node makes any late call harmless** | Chosen. [The architecture](../docs/architecture.md#without-the-nodes) has the three cases |
| A page state for standing copies, with samples for saves | Not needed. Every use of a writable page's bytes protects it first, and that ends its gate. What is left is a page that is dirty and shared, as after a push |
| The learner moves into the rank | Replay and trials ask it at each fault. So the node keeps it, and reads a log of beats. The rank runs a second one, with one page for each strip and no trials |

Sending needs no right at all. The reader's node is in the copy set, so the bytes cannot change unless the rank opens the page or the import has ended.

To take a page from a rank that may yet lift its protection, the node must punch a hole. Copying the page first could lose a store that comes in between, so the frame is spliced into a pipe, and read afterwards.
A node tries that once when it starts, and entrusts nothing if the kernel copies.

`spec/direct.pml` holds in 1.6 million states, and fails without any of ten rules. The simulator runs the rank's code as coroutines that stop between system calls, with random imports too.
Of 6,000 seeds, 436 had imports, 110 revoked one from a rank that was mapping, and 98 a gate from one that was opening. `tests/protocol/mutants/bugs/direct.toml` has a planted bug for each rule.
Four need stories: no seed of 2,000 missed that an import bounds the deadline, that overlapping imports end together, or that a gate ends with any of its exports, and that an import replaces only an entry whose export stands took 1,330 seeds.
The stories of the second and third look at the rights themselves, since other rules keep a stale load from following.

## Gains

16 ranks on 16 idle cores, 200 steps, single runs one after another, in which MPI made 128,300 and 153,500 steps an hour. Every digest was MPI's.

| | steps an hour | one subcycle, µs |
| --- | --- | --- |
| `--tune direct=false` | 60,900 | 210 |
| Barriers | 74,500; 80,800 | 92; 82 |
| Neighbour waits | 75,900 | 100 |
| Barriers on 5 nodes, which had made about 43,000 | 72,600 | 88 |
| Neighbour waits on 5 nodes, while those stayed at the node | 51,800 | 226 |

That is 0.58 and 0.53 of MPI, where the aim was at least 0.7. The 1000 x 1000 stencil on tiles took 0.75 s for 5,000 steps, against 1.16.

| found | cause | now |
| --- | --- | --- |
| The ice's barriers left the board for good | One fault in a loop doubled the quiet that its site needed, beyond the loop's length | No such penalty if the meeting is logged |
| With waits, imports kept ending | One late pull made the writer fault, and that invalidated all its readers | Imports are spared if their readers are done |
| On 5 nodes, no barrier reached the board | A rank that always found its neighbour's copy there had no plan, and its fault ended the import | It imports what that one does |
| Halos were put down to the ice's last wait | Replay heard of no logged beat, and reported their use 120 beats late | The log pauses it |
| Strips of 100 to 350 pages were never planned: 1.9 and 10.4 ms a step on a busy machine | Streams ran on into the next strip, which passed for an array that ranks share | That takes a page on which both a load and a store have faulted: 1.7 and 4.4 ms, and no faults |
| The sums' page stayed 200 to 300 µs at each rank | The rank unmapped its halo before its node knew that it had moved on | It tells the node first. Not timed by itself |
| Waits for a rank of the same node stayed at the node | A waiter there made every other rank call it, and wait there too | They only report the beat. Not timed on an idle machine |
| Ending all imports for a trial cost 0.1 to 0.3 s | | The first comes after 32,768 beats, not 4,096 |

## What is missed

| ms of a step of 41 to 45, where MPI's takes 24 to 27 | |
| --- | --- |
| 6.5 to 7, then 1 | The slowest rank packs its halo, and exchanges it |
| 14.5 to 15.5 | The slowest rank's water, with the first subcycles. The twin has no barrier before it, so there the two imbalances overlap |
| 11 to 13 | 116 subcycles |
| 4 | The sums: 1 until the second rank has their page, as each node reads its log first; 0.2 a rank; 0.7 for the last rank's barrier |

**The wrong guess was that a subcycle would cost what the probe's did.** With four neighbours it does: 52 µs, of which about 30 compute. With eight, on 16 cores, it takes 82 to 92. [The time goes to calls on the page table](direct-beats.md).
Not tried: reading the log in slices while the rank waits for a page, one record for `done` and `want`, copying straight from the writer's file, and sparing the minor fault on each reopened page.

A sum of one float from Python no longer goes through NumPy, and takes 5.1 µs on 8 ranks where it took 9.3.
