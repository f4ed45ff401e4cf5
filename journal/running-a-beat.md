# How a rank runs its beat

Status: current.

## The problem

With [direct strips](direct-beats.md) the ocean made half of MPI's steps. A timeline of ranks and nodes showed no single cause: nodes held four barriers a step, ranks and nodes interrupted each other,
and each rank spent about 20 µs a subcycle in calls.

## The changes

Each was first timed on top of those above it, on 12 ranks over rings, as ms of the critical path outside the program's own code.

| change | gain when it was added, ms a step |
| --- | --- |
| A node's old copies are unmapped before imports are mapped. A late request had hit the new import | Halos 3.1, packing 1.2. The sums lost 1.4 |
| A few moving pages leave ranks on the board | 2.4, with nodes that stop planning steady imports. Without that it is a loss |
| A rank lets the node that it has interrupted finish | Sums 0.7 |
| A node yields to the holder of a contested page | Sums 1.0 |
| Imports are filled by plain stores | 1.7, of which the stamps explain 0.6 |
| A machine's nodes tick together, if they have imports | 0.4. For all nodes it broke five stories |
| Ranks with imports poll for 15 ms | 1.1 |
| A rank sends before it reads its sockets | 1.2 over TCP with waits |
| A strip waits for the note that follows it | 1.1 over TCP, within the noise |
| A late rank opens its strips after the barrier | Sums 0.6 |

Staging only changed lines in a ring, and taking a reopened strip's faults in one call, showed no gain and were dropped. Leaving strips mapped and writable reached 0.91 of MPI, and makes racy loads stale.

What each costs when it alone is taken out has not been timed.

## A step

16 ranks on 16 cores of a machine whose other cores were full, with a node a rank. Median ms of the critical path's phases in single runs of 80 steps, before every wait was planned and before the sums were relayed.

| | MPI, rings | barriers | waits | MPI, TCP | barriers | waits |
| --- | --- | --- | --- | --- | --- | --- |
| Forcing and packing | 4.8 | 6.3 | 5.4 | 4.9 | 6.1 | 5.9 |
| Halos | 1.6 | 1.7 | 1.7 | 2.0 | 3.9 | 5.0 |
| Water | 10.1 | 11.7 | 10.2 | 10.6 | 10.9 | 10.0 |
| Ice | 4.3 | 8.5 | 8.2 | 10.8 | 21.0 | 32.1 |
| Sums | 0.1 | 2.8 | 2.8 | 0.1 | 3.6 | 3.7 |
| **Step** | **20.9** | **31.6** | **28.5** | **28.5** | **46.1** | **57.9** |

**The floors of 0.8 over rings, and 0.65 and 0.72 over TCP, are missed here.**

**The roofline.** With warm caches, five neighbours cost a rank 5.9 µs to unmap, 5.0 to map, 1.4 to protect, 0.9 to open and 1.6 for the next store: 15 µs a beat, or 1.8 ms a step.
The halos' pages add about 1 ms in packing, and relayed sums 0.7. That is 24.4 ms over rings, or 0.86 of MPI. The ice now takes 33 µs a subcycle more than MPI's, twice that limit.
Over TCP, encrypting adds about 2 ms to the halos and 2 to the ice, and a barrier's second round 3: 0.79 with waits and 0.73 with barriers. Those three are estimates.

## Threads

Taking a right away interrupts every core that runs a thread of the rank. Median µs in a probe, on a virtual machine:

| other threads that spin | 0 | 3 | 15 |
| --- | --- | --- | --- |
| Protect one run | 1.4 | 20 | 58 |
| Unmap five runs that are 24 MB apart, in one vectored call | 5.9 | 100 | 290 |
| The same as one range | 6.6 | 100 | 291 |
| Five runs within 2 MB, in one vectored call | 4.6 | 121 | 309 |
| **The same as one range** | 3.4 | **27** | **64** |

So the kernel flushes once for each range and each page table. The likely reason is that `UFFDIO_CONTINUE` makes every entry dirty, and a dirty entry of a file is flushed before its table is unlocked.
An earlier probe had only distant runs, and so concluded that one range gains nothing.

A rank now unmaps two runs of one table as one range, if it has nothing mapped between them. It protects two runs as one if all between is lent, and so shut already.
Four ranks of four threads, each with a mailbox for each other rank and turn; median µs a round, in two alternating runs on a busy machine:

| | before | after |
| --- | --- | --- |
| All mailboxes within 2 MB | 164, 181 | 106, 115 |
| Each rank's mailboxes 4 MB from the next's | 160, 172 | 134, 258 |
| The first, with one thread | 30, 26 | 27, 26 |

The second row has only the joined protection, and its runs disagree. **One flush a beat is missed** where strips lie in different tables, as the ocean's do.
Mapping by an ordinary fault would give a clean entry, but needs the range taken out of the node's watch for that moment, in which the rank may be paused. It was not built.
