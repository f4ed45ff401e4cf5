# Where a tiled array's cells lie

Status: current.

A rank wants its tile with halos as one piece of memory. Dumps and other numbers of ranks want the whole array.

| option | a checkpoint | |
| --- | --- | --- |
| Tiles in private memory, copied to a plain array | Every page has as many writers as tiles cross it: eight for rows of 72 doubles | Not built |
| Tiles in private memory, copied to the block tile by tile | A copy, and twice the memory. A sync, or an exit without a detach, would miss the stores | Not built |
| **Tiles in the block, and a heading that says how they are cut** | Nothing new | Dumps gather the cells, and another cut moves them |

The heading is in the block and not in the directory, so that a restore puts it back with the cells. A new cut is made in place:
beside the old one it would be safe in a job that does not restore, but need twice the room, and the directory never frees any.

Halos go through two mailboxes for each neighbour, used in turn, with the exchange's number after the cells. Corners have their
own, so that a refresh is one hop and not one for each axis.

## Against MPI

`bench/compare 'heat-*'`: 16 ranks on 16 cores, the rest of the machine busy, no checkpoints, seconds, median and range of three.

| plate | C | Fortran | MPI in C, over TCP |
| --- | --- | --- | --- |
| 5000 x 5000, 160 steps | 1.93 (1.82 to 2.19) | 2.42 (2.41 to 2.68) | 1.71 (1.59 to 1.83) |
| 1000 x 1000, 2,000 steps | 2.52 (1.79 to 5.02) | 2.08 (2.05 to 2.43) | 0.92 (0.52 to 1.40) |

At a quieter moment the small plate took 0.27 ms a step against 0.16, so a refresh costs about 0.1 ms more than MPI's exchange.
Each mailbox changes its protection twice and passes through two nodes. Sizes between these two gave 1.1 to 2.5 times MPI's time in
single runs, which that alone does not explain: both programs varied twofold with the machine's load.

The first sweep faulted twice on every page, to load and then to store. Asking for the tile ahead took ten steps on a new array of
96 MB from 1.1 s to 0.15; MPI takes 0.05.
