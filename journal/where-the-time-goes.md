# Where the main job's time goes, at full size

Status: current.

## The question

One machine cannot run the reference ocean's 400 ranks at any useful speed, and its packets are nearly free. So only 100 machines can say:
how far is a step from the hardware's limit, in which phase is the time lost, are the machines busy or waiting, and who is last?
The same run is made before and after each large change.

## Method

100 virtual machines of 4 cores, joined by tunnels that use those cores, with a round trip of 2.1 to 2.6 ms. `fdsm-ocean --reference --sync neighbours --checkpoint-every auto` with a node a rank: 400 nodes and 64 GB.
Every rank notes its spans, and [`bench/phases`](../docs/benchmarks.md#where-the-time-goes) watches each machine and puts the clocks right. Single runs of 14 to 20 steps, in turns; the first four steps are left out. Runs of one length gave one digest.

**The limit** is the median rank's computing, and one trip for each of a step's 122 waits: 17 ms + 122 × 1.3 ms. No program with this step can be quicker on this wire.

## Before the work on speed, at 566e7be7

| ms | the twin, before | **fdsm** | the twin, after |
| --- | --- | --- | --- |
| **A step:** median; mean | 1,436; 1,439 | **2,892; 3,512** | 1,078; 1,138 |
| The limit, and how many times that | 150: 9.6 | 179: **16** | 143: 7.5 |
| *Into the step, when half of the machines, 90% and the last had finished* | | | |
| Halos and forcing | 116, 152, 221 | 357, 862, 1,217 | 110, 139, 180 |
| Water | 125, 168, 252 | 364, 875, 1,239 | 119, 151, 195 |
| Ice, 120 subcycles | 1,445, 1,476, 1,547 | 2,524, 2,648, 2,684 | 1,076, 1,099, 1,125 |
| Sums | 1,454, 1,489, 1,579 | 2,892, 2,903, 2,925 | 1,089, 1,117, 1,151 |
| `fdsm_step` | | 2,893, 2,903, 2,929 | |
| *One wait: typical, and the slowest 1%* | | | |
| For halos and forcing | 115; 1,257 | 277; 2,596 | 103; 1,046 |
| In a subcycle | 7.0; 64 | 8.2; 168 | 5.8; 48 |
| For the sums | 0; 147 | 320; 2,023 | 0; 127 |
| *A rank's time, until 90% had finished* | | | |
| Computing | 1.1% | 0.5% | 1.3% |
| Preempted or faulting while it computes | 0.2% | 0.9% | 0.2% |
| Sending, polling or faulting | 2.6% | 2.7% | 3.2% |
| Asleep: for halos, neighbours, sums | 10%, 85%, 1% | 18%, 67%, 11% | 10%, 84%, 1% |
| Asleep in checkpoints, for disks among others | | 0.7% | |
| *The median machine's four cores in a mean step* | | | |
| Ranks; nodes; tunnel and kernel | 206; 0; 362 | 545; 760; 1,321 | 204; 0; 344 |
| Idle | 4,979 | 11,702 | 3,683 |
| Its disk is busy | 0 | 89 | 0 |
| Packets and MB sent | 2,308; 6.4 | 9,159; 28, with one checkpoint in ten steps | 2,281; 6.1 |
| *The last machine* | | | |
| Stolen by its host: the median machine; the worst | 160; 2,915 | 411; **9,367** | 147; 2,367 |
| Of the three that were last most often, starved ones | 1 | 2 | 3 |

**The machines wait: four fifths of their time is idle. They wait for one machine.** Its host took two thirds of its cores, and it was last in a third of all phases.
It had no more work than the others, and no fault. Each subcycle needs it, so the step takes as long as that machine needs for its share, and fdsm gives a machine 4.6 times the twin's processor time.
So three things are to be done, in this order:

1. **Give each machine less to do:** fewer packets and wake-ups. The tunnel's time follows the packets, of which fdsm sends four times the twin's, and the nodes' time follows the heartbeats. That is worth up to 1,100 ms, in the ice.
2. **The sums' page** passes from rank to rank: 370 ms where the twin's tree takes 10.
3. **The forcing,** which one rank writes and all read, reaches the last tenth of the ranks 260 ms after the first.

### The step that meets a loss

With a checkpoint every four steps, one machine lost power, and stayed down with no spare. The run gave a digest, which no twin's run of that length was made to check. Seconds after the loss:

| | half of the ranks | 90% | the last |
| --- | --- | --- | --- |
| The attempt has ended | 0.9 | | |
| The ranks are started | 1.8 | | |
| They begin the step | 4.8 | 4.9 | 5.4 |
| They have packed their halos | 4.9 | 5.0 | 7.4 |
| They have computed the water | 7.9 | 8.5 | 12.7 |
| The twentieth subcycle | 15.0 | 15.5 | 15.5 |
| The step ends | 17.9 | 17.9 | 18.0 |

The last ones were the five ranks that had moved, and so fetched their pages from keepers as they touched them, in up to 6 s. One of those had moved to a starved machine.
Three seconds go between the start of the ranks and their first step, and the first twenty subcycles take 2 s more than later ones while the plans are learnt again.

## With plans for every edge, trunks, pulses and checkpoints in memory, at f802f2fe

Another cluster of the same kind, which was four times as quick for the twin. Single runs of 14 steps, in this order, with one digest.

| ms | the twin | **f802f2fe** | 566e7be7 |
| --- | --- | --- | --- |
| **A step:** median; mean | 273; 274 | **806; 916** | 2,607; 2,624 |
| The limit, and how many times that | 134: 2.0 | 129: **6.2** | 131: 20 |
| The first four steps | 365, 304, 287, 268 | 1,413, 988, 1,987, 682 | 3,117, 1,915, 2,352, 3,376 |
| *Into the step, when half of the machines, 90% and the last had finished* | | | |
| Halos and forcing | 50, 56, 61 | 158, 361, 395 | 304, 377, 1,297 |
| Water | 60, 67, 76 | 172, 374, 411 | 322, 393, 1,319 |
| Ice, 120 subcycles | 274, 277, 282 | 693, 696, 698 | 2,473, 2,501, 2,514 |
| Sums | 275, 284, 298 | 787, 788, 820 | 2,607, 2,610, 2,626 |
| `fdsm_step` | | 806, 807, 820 | 2,607, 2,610, 2,629 |
| *One wait: typical, and the slowest 1%* | | | |
| For halos and forcing | 42; 254 | 151; 1,112 | 285; 1,274 |
| In a subcycle | 1.4; 9.4 | 2.0; 43 | 5.3; 174 |
| For the sums | 0; 28 | 98; 528 | 178; 2,162 |
| *A rank's time, until 90% had finished* | | | |
| Computing | 5.8% | 2.0% | 0.8% |
| Preempted or faulting while it computes | 0.6% | 1.0% | 0.7% |
| Sending, polling or faulting | 11% | 4.1% | 3.4% |
| Asleep: for halos, neighbours, sums | 15%, 66%, 1% | 27%, 50%, 12% | 14%, 72%, 9% |
| Asleep in checkpoints | | 4.9% | 0.6% |
| *The median machine's four cores in a mean step* | | | |
| Ranks; nodes; tunnel and kernel | 187; 0; 214 | 293; 135; 296 | 498; 575; 1,029 |
| Idle | 681 | 2,663 | 8,470 |
| Its disk is busy | 1 | 3 | 67 |
| Packets and MB sent | 2,236; 6.6 | 1,775; 8.0 | 7,399; 26, with a synced checkpoint |
| *The last machine* | | | |
| Stolen by its host: the median machine; the worst | 1; 54 | 1; 115 | 15; **6,420** |
| Why it was last | None was last often | None was last often: they wait for the forcing | One was starved, and its neighbour waited |

**fdsm makes 0.34 of the twin's steps, far from 0.7.** The last column does not show a threefold gain, since a machine was starved in that run and not in the others. The counts do hold:
a machine sends 0.8 of the twin's packets where it sent over three times as many, and takes 1.8 times the twin's processor time where it took 5.

The bottleneck has moved. From the twentieth subcycle on, one takes 2.0 to 2.3 ms, beside the twin's 1.8. **The machines now wait for two things that involve all ranks:**

| of the 530 ms that a step takes beyond the twin's | ms | what would remove it |
| --- | --- | --- |
| Rank 0 takes the forcing's pages back from 400 readers, before the barrier | 110 | Imports end at a beat with no message. These pages are not imported by 111 of the ranks, and the last line of the run says so |
| The forcing reaches the last rank, and the first subcycles wait for it | 280 | One import that goes down a tree of machines, as the twin's broadcast does. Rank 0's machine now serves too many itself |
| The sums' pages pass through the machines of a row, and a barrier at the nodes follows | 90 | About 12 trips for six machines would be the least with this program |
| A checkpoint in memory, once in these ten steps | 450 in that step, and up to 830 in the next | Not traced. The next step's first stores are slow on a few machines |

**A starved machine is still the hard case.** In the next run, with no checkpoints, one machine lost three of its four cores. The first step took 17 s, and the second had not ended 29 s later, when the run's time was up.
That stop left the machines out of step, so the runs that were to follow gave nothing: the twin again, no trunks, a node a machine, and a lost machine.

## One machine, at 336d69b9

16 ranks on 16 cores of an idle machine, three runs in turns with 0e5d7afe. [performance.md](../docs/performance.md#the-ocean) has the rows. In steps an hour:

| | 0e5d7afe | 336d69b9 |
| --- | --- | --- |
| Packed, no checkpoints, 300 steps | 81,400, 80,500, 82,800 | 97,500, 96,500, 96,200 |
| Global arrays on a node a rank, 15 steps | 9,950, 10,870, 10,770 | **7,850, 9,130, 9,060** |

**Global arrays on separate nodes have lost a sixth.** The likely cause is that strips are now imported at their first re-read, and [those imports end again](staying-on-the-plan.md). It was not traced.
