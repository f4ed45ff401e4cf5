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

## A restart left the job slow for good

The figures below are of 58f7351c with switches, on 16 cores of an idle machine, unless they say otherwise.

After three restarts of four, the median step stayed at 61 to 74 ms, against 47 to 52 before the first kill. Nodes sent over 3,000 messages a step, against about 800. `lost_percent` cannot see that.

| Cause | Evidence | Fix |
| --- | --- | --- |
| A survivor keeps its cues. An invalidation in the beat of a page's first load erased its life, and the cues then pulled it for ever. An import needs the life, and one such page keeps all ranks off the board | On 8 ranks, two nodes each proposed one page 1,540 times with no life, and `board_meetings` stayed at 0 in other runs | The cues go with the life |
| An owner refused an import while its own store was in the page's queue. A reader asks at just that moment, at every try | 145 of 155 refusals on 8 ranks; on 16, one strip was refused six times in a row | That store is no obstacle |

With both fixes, and reloaded pages opened, 8 ranks on a busy machine were back on the board after five restarts of five. Neither fix has been timed, together or by itself.
The first guesses were pages whose bytes do not change, and the board's own back-off. Neither showed in a trace.

## What a checkpoint costs

A checkpoint every 24 steps, in ms beyond the usual steps: the median of six, and their range, in one run each. By estimate its 650 MB keep the disk busy for 200 ms.

| Design | ms |
| --- | --- |
| **Overlapped, with the window that adapts**, two runs | 260 (210 to 333); 252 (216 to 278) |
| Blocking | 339 (308 to 373) |
| The narrowest window | 227 (183 to 312) |
| Four times that | 258 (225 to 308) |
| The whole checkpoint at once | 239 (204 to 309) |
| All owners send one window at the same moments, every 32 ms | 212 (183 to 286) |
| Two windows, every 60 ms | 227 (190 to 254) |

None was adopted. The ranges overlap, and the best would save under 1% of a run with a kill a minute, with a period that suits one disk. Sending together does not make the keepers copy together, since each goes on when its own sync returns.
Early saves were not tried: at such gaps every page is rewritten many times. The 70 ms of processor time are the bound. To near it, a keeper would have to frame its whole share at once, and leave the disk to write it.

## The account

Computed from those parts, for five minutes with a kill a minute.

| Part | Each | Share |
| --- | --- | --- |
| Checkpoints, about 6 s apart | 0.255 s | 4.2% |
| Work since the last commit | 3.3 s | 5.5% |
| The first failure, which finds a gap of 15 to 20 s | About 6 s more | 2% |
| [Stopped](reloading.md#opening-pages-as-they-are-loaded) | 0.6 s | 1% |
| The first steps | 0.5 s | 0.8% |

The pacer is unchanged. It takes the time until the commit for the cost, and the time until the last checkpoint for a failure's. The waste is flat around Young's gap: either may be out twofold for 6% more waste.
With no failure, 0.255 s in 15 to 20 is 1.3 to 1.7%, and falls as the job runs on.

## The whole run, after those fixes

`long-kills --length 255` at 3cb2e63, three runs on an idle machine with four kills each: 70,500, 72,800 and 73,300 steps an hour. One run of MPI made 142,600, with the same digest. That is 0.51, against a floor of 0.55.
The median step took 41 to 43 ms against MPI's 25, and 15 to 17% of the time was lost beside it. edec0f8 had made 49,600, or 0.36, with a median step of 62 ms, but not in turns with these.
