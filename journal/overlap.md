# Checkpoints in the engine, and overlapped

Status: current, but for its meetings: see [one-checkpoint.md](one-checkpoint.md).

**The problem.** A checkpoint was five to seven calls from the library, and the simulator had a second copy of them that had drifted. So no
seed ran the real one. And once pages are lent, waiting for the checkpoint's bytes is most of the ocean's step.

## Where the procedure runs

| design | verdict |
| --- | --- |
| In the library, with a thread of rank 0 for the late commit | The simulator would still need its own copy, and a rank that exits takes the commit with it |
| In the engine, as a list of stages | The shape of the old code, in which the order of events is hard to see |
| **In the engine, as coroutines that make calls like a program** | Chosen. `checkpoint/checkpoints.cpp` reads from top to bottom, and a timeout only stops the waiting |

Reports that a node's debts are paid use a second series of meetings, so the job's own barriers never wait behind them.

## Blocking checkpoints take no snapshots

One path for both kinds would copy every dirty page first. A blocking checkpoint would then need as much memory again as it saves, and fresh memory
costs 7 µs a page. So it saves pages in place, a window at a time, and only the overlapped kind makes debts of them.

## Pages with many writers

Each writer of a page owes its own version. A node that has made a later one tells the earlier makers once, at the checkpoint, and they skip
theirs. Telling them at each handoff would add a message to the path that matters most.

## Dumps

A dump used to hold the job inside a checkpoint. An overlapped checkpoint has no such moment. So the job record pins the last committed
checkpoint, keepers hold its versions, and the dump asks three keepers which those are. It also survives the job's restarts now.
The price is one more stored version of each page that is rewritten meanwhile.

## On one machine

**The roofline.** A step saves 370 MB, which takes the disk 105 to 125 ms. A core needs about 80 ms for its share of the saves and 45 for the step, or 100 and 75 over TCP.
So an overlapped step could take 125 ms, or 175 over TCP. Timelines showed two losses. The disk stood idle during the 25 ms of the snapshot. And saves that yield were
spread over the subcycles, each of which then waited for whichever node was packing a parcel, so the nodes polled for nearly half of the time.

Median ms a step, ten fields, two runs each in turn on a shared disk:

| | rings | TCP |
| --- | --- | --- |
| Blocking | 251, 266 | 305, 308 |
| Overlapped, saves yield | 213, 230 | 296, 280 |
| They do not yield | 216, 199 | 281 |
| **And begin during the snapshot** (5cc7337) | 195, 178 | 309 |
| And twice as many are under way | 213, 189 | 299 |

Holding the ranks until all their pages had left was no faster than blocking. Between machines nothing has changed, since there early saves would delay the meeting.

With [even shares](parcels.md#even-shares) too, overlapped against blocking over TCP was 237 against 282, 263 against 335, 306 against 323 and 282 against 317. So it is faster, by 5 to 20%.
**Both targets against the protected twin are missed:** beside its 175 to 187 ms, blocking took 251 to 262 over rings, and overlapped 194 to 224.

## What each part of the work gained

Median ms a step for 16 ranks. The first two columns are of runs that took turns on a busy machine, with ten fields. The last is from a quiet one.

| | no checkpoints | one each step | by itself |
| --- | --- | --- | --- |
| The release (692ce8b) | 951, 318, 292 | 733, 532 | |
| Lending (120f94d) | 117, 113, 127 | 384, 360 | Against `--no-lending` in one build: 2.8 times without checkpoints, 1.5 with ([figures.md](runs/figures.md)) |
| The lean exchange | 84, 81, 72 | | With checkpoints 1.1 times: 349 ms to 300 ([parcels.md](parcels.md)) |
| The cheap save | The same | 284, 304 | Parcels 364 to 349; the sweep and residues 300 to 279. A page went from 47 µs to 26 |
| The overlap, which can lose two steps | | 233, 231 | 1.1 to 1.2 times before 5cc7337 |

The third and fourth rows are of today's build, so they include all that came after. Without checkpoints the exchange is nearly all of that, and gains 1.4 to 1.8 times.
