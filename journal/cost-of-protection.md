# Where a protected job's time goes

Status: current.

**The problem.** With `fdsm_step` and a kill a minute, the ocean on 16 ranks made 0.7 of its own unprotected rate. Its median step took 62 ms against 49, which restarts cannot explain.

## The slow median was the machine's

These are windows of one run of 1822173, on 16 cores of an otherwise idle virtual machine. "Ice" is rank 0's own arithmetic, in which fdsm has no part.

| Steps | Since | Median step, ms | Mean | Ice, ms |
| --- | --- | --- | --- | --- |
| 1 to 150 | The start | 55 | 61 | 3.6 |
| 301 to 450 | The first chosen checkpoint | 69 | 72 | 4.4 |
| 1,101 to 1,250 | The second kill | 68 | 72 | 4.0 |
| 1,401 to 1,500 | The same | 51 | 53 | 3.0 |
| 1,478 to 1,627 | The third kill | 62 | 65 | 4.2 |
| 1,778 to 1,927 | The same | 52 | 54 | 2.9 |

The step follows the arithmetic, up and down, with no event between. Unprotected runs on that machine had windows of 52 to 61 ms after their first. So two long runs, one after the other, cannot show a cost of a few percent.
`bench/compare` now also gives `lost_percent`, which measures each step against those around it. That would miss a lasting slowdown, so it does not replace the ratio.

| Wrong guess | What showed it |
| --- | --- |
| Plans do not come back | On 8 ranks, 7,600 pages are pushed a step, before and after checkpoints and restarts. Demand faults do rise, from 10 a step to 32 |
| Steps get slower with time | 900 unprotected steps: 59 ms in the second hundred, 57 in the eighth |
| The pacer misses the slowed steps | It takes the time until the commit for the cost, which is about right. It chose gaps of 5 s, and Young's gap for 0.22 s is 5.1 |

## What is lost

| Part | Each | Of a run with a kill a minute (computed) |
| --- | --- | --- |
| A checkpoint every 5 s | 0.22 s, of which the ranks stand still for 0.04 | 4.4% |
| Work since the last | 2.5 s | 4.2% |
| The restart | 0.5 s stopped, and 0.5 s in slow steps | 1.7% |
| The first failure, which finds a gap of 15 s | Up to 12.5 s more | Up to 4% of five minutes |

The first two are the roofline, √(2C/M). For 7% in all, a checkpoint must cost 0.085 s.

**An overlapped checkpoint costs nearly as much as a blocking one**, where the ranks fill the cores. On 8 ranks of a busy machine, the median of seven in each of two runs:

| | ms |
| --- | --- |
| Overlapped | 129; 118 |
| Blocking | 135; 147 |
| Disk threads unbound | 121; 112 |
| Disk threads under `SCHED_IDLE` | About 120; 115, spread over eight steps |

So no scheduling helps. For its 4,900 pages each core spends about 28 ms on the cut, 21 to 26 in the disk thread, 10 more in the node, and 6 in the rank's faults on reopened pages. The rest is waiting for whichever core is busy.
No function has more than a tenth of it.

## With strips that pass between ranks

These are of 53438c62 with the changes in [reloading.md](reloading.md), on 16 cores of an idle machine.

| Row of `bench/compare` | Result |
| --- | --- |
| `long-kills --length 110`, one run with two kills | 59,500 steps an hour, 0.44 of MPI's 136,400. `lost_percent` is 20, and the median step 45 ms |
| `restart-rare`, two runs | 2.9 and 3.0 s, of which 0.8 and 0.9 are stopped. 6a8dcae took 2.0 to 2.5 on another such machine |
| `restart-elsewhere`, one run | Steps take 1.13 times as long |
