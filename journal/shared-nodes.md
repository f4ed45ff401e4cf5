# A host's ranks can share a node, but do not by default

Status: current.

**The problem.** Ranks of one machine paid the whole protocol to talk to each other. On global arrays, 16 ranks of the ocean made 0.06 to 0.12 of MPI's steps, and fewer than one thread.
On one node no page moves. A first trial reached MPI's speed on 8 ranks, but only 0.5 to 0.75 of it on 16, and its checkpoints were 1.7 times slower.

**Method.** `fdsm-ocean --tiles 16 --fields 10` on 16 cores of a 32-core EPYC guest. The other 16 were overloaded throughout, and MPI's own runs vary by a quarter. 2x4 is two loopback hosts with four ranks and four cores each.
Figures are single runs unless several are given. All runs of a problem gave one digest.

## Where the choice lives

| Option | Outcome |
| --- | --- |
| Fewer nodes: one a socket, and five at least | Not built. Hosts work the cluster's plan out alone, and could differ in their sockets. A blank host of an older cluster would work out another. Five nodes were level with 16: 27 and 30 ms a step |
| A number of nodes that take ranks, for the whole cluster | The trial's way. It puts the first hosts' nodes to work, and leaves the others empty |
| **A number for each machine, in the job record** | Chosen. Slots still say which host has a rank, so a run may choose either way on any cluster |

A lost node's ranks used to scatter over the spares, and the global ocean then took over 200 ms a step. They now move as one. With no spare they join a neighbour's node, and not an idle one beside it, so that
the record's measure of crowding sees them and moves them back. A host list with over 16 runs of different sizes is not described exactly by the record, so its ranks keep a node each.

## Why 16 ranks fell short of MPI

| Cause | How it showed | Change | Its gain alone |
| --- | --- | --- | --- |
| A node could leave only 256 MB unsaved | 716 ms a step, and 11.5 million saves | The limit follows the memory if the job restores. Otherwise it is 256 MB for each rank, which was not timed | To about 30 ms |
| Waits went through the node | 42,000 turns for 20,000 rounds of three ranks | The rank looks at the word itself | Under 4,000 turns. With `--sync neighbours`, from 71 ms a step to 33 |
| Ranks slept after 300 µs at a barrier, and MPI's never do | The node was idle, and the median step still 27 to 30 ms against 21 | They poll as long as ranks with strips do | Medians of 30, 27, 26 and 23 ms before, and 22, 21 and 27 after. That is likely, but within the noise |
| Replay learnt scripts for pages that never move | Its digests and scripts were a fifth of the node's samples in steps 2 to 5 | It learns none if the job has one node | Those four steps took 0.32 s, and now 0.20. Measured together with the next |
| New pages went to the process that had faulted last | `UFFDIO_CONTINUE` had 119 samples in step 1, for ranks that faulted on pages already there | They go to the rank that waits in the run, or has the page before | 64 samples |
| Arrays that begin as zeros are loaded first, and so came a page at a time | Step 1 took 0.6 s, all of it on the node's thread | A job on one node gets blank pages by the extent at loads too, from the second on | 3,200 pages come singly where 48,000 did. It was not timed |

A wrong guess was that barriers at the node made steps 2 to 5 slow. Each of those steps stores to another tracer for the first time since the checkpoint, and the node packs a snapshot of each page as it opens it.

**Waits between hosts.** The trial's patch lost at 2x4, 70 ms against 50. That is not the waits. Runs fall in two kinds, with the patch and without: in one, a strip's import keeps ending, with about 150 faults and invalidations a second.
In the other, the patch takes 31 and 32 ms, against 36 to 68 in the first. Without the patch, three runs took 39 to 45 ms, and the node made 7,000 turns a second where it now makes 250: each logged wait counted as one at the node, which had every rank call in each round.

## Many processes on one node

A page's processes were the bits of one word, and those after the 63rd shared a bit and got no imports. `ProcessSet` has no limit, and allocates only from the 65th on. A fixed 256 bits would have tripled each entry, and kept a limit.
A process was found by a search of a list, inside loops over all processes. It is now found by a hash, and changes of a page visit only its own processes.
**Each turn still visits every process once,** to collect its calls and its log. Ending that needs a word that all processes may write, and was not built.

`fdsm join` stopped at 8,192 ranks, because each answers roll calls in a control page. 392 more pages at the end make room for 65,535, and no page's number changes. The rolls and locks were tested at that size, but no such job has run.

128 ranks on one host, and 8 hosts of 32, give the serial digest through a lost rank and node, and the latter through a lost host (`ocean.shared.many`).

## Why it is not the default

It should be only once checkpoints, and the ocean between hosts, are no slower. A checkpoint at each step is slower in every shape, and a launcher cannot know whether a program will take them.

| | shared | separate | MPI | at |
| --- | --- | --- | --- | --- |
| 16 ranks, 300 steps with the first, s | 8.00 | | 6.72 | 74ded087, without d8443dbd |
| With `--layout global` | 8.26 | | The same | The same |
| With `--fields 40` | 9.82 | | 7.60 | The same |
| On an idle machine, thousands of steps an hour | 110, 102, 130 | 117, 98, 93 | 165, 129, 130 | d51362fd |
| The same with a checkpoint at each step | 9.8, 8.9, 9.0 | **16, 16, 15** | 22, 21, 20 with three copies | d51362fd |
| 2x4 with a checkpoint at each step, ms a step | 246 | **174** | | About d51362fd |
| 4x2 with the same | 212 | **182** | | The same |
| 2x4 with barriers and no checkpoints | 32 | 37 | | Before c276a23f |
| 5 hosts of 4 on a wire of 5 ms, with waits: trips, and packets, a step | 282; 6,595 | 297; 7,163 | | 78d03284 |

`--checkpoint-every auto` has not been compared.

Threads pack a cut, but the node's own thread still sends every extent three times. With 16 ranks it is busy for 300 of a step's 400 ms. The profile is flat: 13% copying, 12% growing the heap, 8% waking keepers, 6% protecting.
Extents in memory that a machine's nodes share would remove the copies. A job could also begin shared, and move apart if checkpoints took most of its time. That was not built, since it would restart jobs in which nothing has failed.
