# The first steps of a job

Status: current, but for marks: see [lending-without-marks.md](lending-without-marks.md), and for snapshots: see [owners-extents.md](owners-extents.md).

**The problem.** The ocean's first three steps cost 0.4 s more than later ones on one machine, and 10 s more on 400 hosts, after every restart too.
Timelines of all 16 nodes showed what they paid for. Counts are a node's mean, and did not depend on the load.

| step | before (9c3d9d4) | now |
| --- | --- | --- |
| 1 | 416 strict saves, in about 90 rounds; 397 faults, most for pages that nobody had touched | 414 saves, most of them ahead of their reader; about 200 faults |
| 2 | 415 strict saves again; 107 faults that waited for another node; 447 invalidations | 1 save; the strips are pushed, with 130 local faults; 510 invalidations |
| 3 | 416 invalidations; 457 faults, mostly local | As any later step |

Half of the first step's faults went with streams that sweep over gaps (280b46c).

## What each change does

| change | gain | cost |
| --- | --- | --- |
| A page is marked at its first shared save, unless its node has synced since the last checkpoint (28a4bec) | The second step's saves, about 110 ms | A page that is written and shared once is saved again when its rank exits |
| When a reader needs two neighbouring pages saved, the next 128 dirty ones are saved too (28a4bec) | Half as many parcels. The first step's time did not clearly change | Up to 128 private pages are protected once, and marked |
| The owner counts a page's first gap from the barrier before its first reading (40cf6c2) | The third step's invalidations | 16 bytes a page, for at most 16,384 |
| A run of four copies is subscribed to at its first invalidation (3984d77) | The second step's remote faults. With 2.5 ms a round trip its halo took 7 ms, and not 330 to 600 | One needless push, if the run is not read again |
| A fault on a strip on trial passes for the next three pages (3984d77) | 430 local faults became 130 | Up to three unused pages a strip go on being pushed |
| Arrays of one size that are swept together each get a stream (3c4c7fd); a strip's habits end when its reader writes two of its pages (f5335df) | At 400 hosts the median rank took 130 write faults in its first step, and the worst 800. With 48 ranks here, no rank is left with a remote fault for each page of an array | |

The last row's second cause: a rank's stream ran on into its neighbour's array, whose pages the neighbour had just read. They became a strip, and streams leave strips alone.

*Argued and not built:* a first mark on a page of zeros, which would make the first save small but no quicker, and needs a save of a page that stays writable.
*What failed:* guessing the first gap between neighbour waits, where a read may come before the writer's beat. A page of flags then kept a wrong gap.

`fdsm bench` stencil, row-halo and tidewater showed no difference with these switched off, in three runs each, but their rates varied by a factor of two.

## Fresh huge pages

In this virtual machine the first touch of a huge page stops a node for 9 ms. Each heap grows by three or more in the first steps, each at its own moment, and all ranks wait
every time. That is most of what the second step still costs.

Snapshots for a restore added one in every step between checkpoints, for the step's tracer: 100 ms a step twice, against 81 and 74 without snapshots and 83 without huge pages.
They now stop 200 beats after a checkpoint (94ebaff). A reserve of touched memory would cost each node 6 MB, and small pages cost the bulk path a tenth ([bulk-path.md](bulk-path.md)). Neither was built.

## Where it stands

16 ranks on 16 cores, no checkpoints, ms a step, taking turns while tests ran on the guest's other 16 cores. All gave one digest.

| | all 20 steps | steps 7 to 20 | the first three, in the last run |
| --- | --- | --- | --- |
| The twin over TCP | 41.3, 41.6, 38.6 | 39.8, 39.9, 36.7 | 74, 36, 37 |
| 9c3d9d4 | 93.1, 94.8, 94.9 | 69.8, 73.5, 72.2 | 288, 283, 92 |
| 5cc3812 | 77.6, 83.9, 76.7 | 65.9, 66.4, 62.7 | 233, 147, 77 |
| 9c3d9d4 over TCP | 135, 136, 128 | 104, 108, 97.3 | 357, 322, 163 |
| 5cc3812 over TCP | 111, 109, 98.8 | 90.2, 89.1, 80.1 | 296, 198, 106 |

Over a whole run that is 0.50 to 0.53 of the twin's rate, **with no margin above a half**, and 0.37 to 0.39 over TCP. When the other cores were overloaded it was 0.41: 97 ms
against the twin's 40, with 109 for the old build.
