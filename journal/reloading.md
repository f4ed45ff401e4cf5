# Pages come back ahead of their faults

Status: current.

It builds what [restarts.md](restarts.md) left unbuilt for a rank that has moved.

**The problem.** With 160 MB a rank and rare checkpoints, a killed node cost 1.0 to 1.2 s until the ranks computed, and 1.8 to 3.8 s more in slow steps.
The figures are of `fdsm-ocean --tiles 8 --fields 70` on 8 cores of a busy machine. They are single runs, not taken in turns.

| seconds after the kill | b403cfe | now |
| --- | --- | --- |
| The kernel has taken the node down | 0.07 | 0.06 |
| Its next start is in touch | 0.25 | 0.26 |
| Its shards serve again | 0.68 | 0.37 |
| The restore's resets are over | 0.96 | 0.66 |
| Rank 0 computes | 1.01 | 0.71 |

With the log's quick start as well, four runs gave 0.55 to 0.74 s. The roofline is estimated at 0.35 s, of which 0.2 is the ocean's own start, and 0.1 more to read and unpack a rank's state.

| change | by itself |
| --- | --- |
| The reset for a lost writer writes off the ended attempt's stores. It used to wait for saves that the restore then erased | Its longest recall fell from 353 ms to 10 and 113 in two runs, and its accept from 225 to 15 |
| Adoption, and loading ahead | The new node has 28,258 of its 29,815 pages after two steps, and takes 22 demand faults in the next 28. The first step grows from 0.2 s to 0.3 or 0.4. The one pair of runs with and without `reload` lost 2.4 and 2.8 s afterwards, which is within their noise |
| A rank that shares a node keeps its lost node's cores | Not shown. Steps took 1.4 and 2.0 times as long as before the loss, against 1.9. One node still serves both ranks |

Survivors had few snapshots in those runs, and adopted their own pages too. That cost another 0.3 s, in the third step.

Writing off is safe for any ended attempt: the model passes without asking for a restore. But the job might then have finished without those stores, so they now count as lost.

## With survivors' snapshots at any gap

The same ocean, killed 72 steps after a checkpoint, at 8527830. A usual step took 43 ms. The machine was busy, so the counts are firmer than the times.

| part | seconds | where they go |
| --- | --- | --- |
| Until rank 0 computes | 0.7 to 0.8 | By a profile, about 0.07 for the kernel, 0.15 to read the log, 0.15 for the lost writer's resets, 0.1 for the ranks' start, 0.2 for the restore's resets and 0.1 for the rest of the ocean's start |
| The first step | 0.4 more | Survivors load for 0.2 s, and only then the new node, for 0.3 s |
| The next 78 steps | 0.5 more | Each opens a field for stores, with 8 local faults a node, as in a job's first steps. Their median is 1 to 3 ms above the usual. The rest is in single slow steps, which were not traced |

That is 1.6 to 1.7 s in two runs, so the floor of 1 s is missed.

**The slow later steps were not the reload's.** A survivor's timetable never again planned the strips that it had forecast at the kill, so a quarter of all strips
came by requests, for the rest of the job: 11,000 to 20,000 a node in 60 steps, against 60 to 210 before the kill. With `Timetable::rewind` mended, as in the table, there are 60 to 440.
Before that fix and those snapshots, the median step grew by 2 to 14 ms in each of nine runs.

**The reload by itself**, in two pairs of runs in turns, with a kill after 30 steps: the steps after the restart lost 0.7 s with it, and 3.1 and 3.6 s without.

## Which pages were the lost rank's

| option | |
| --- | --- |
| Keepers store who saved each version | Not built. It needs a field in the log, or is forgotten when all hosts restart |
| The first to fault takes the whole shard | Not built. It takes the end of the neighbour's tile, and loads each shard only when a step comes to it |
| **From a store onwards, up to another node's page** | Chosen. It needs no memory of the past. It can race with a survivor's claim, which costs time only |

At first 1,024 pages were on their way at once, and the node mostly waited: the first step took 0.66 s. On one machine it is now 8,192.

## Loads, looking backwards, and two timers

Traces of the same ocean on 8 and 16 ranks showed four waits. The machine was busy, so each gain is from a trace, and not from whole runs.

| change | by itself |
| --- | --- |
| A node that is new to the job adopts once it has loaded two pages that lay with their steward | With four, it began 0.08 to 0.13 s after the restore, against 0.15 to 0.24 at the first store |
| It also looks backwards | The ocean's first store is to a strip at its tile's end. In one trace the node had found nothing 0.3 s after the restore; looking back, it had its tile 0.18 s after that store |
| Stewards are asked again when a peer restarts | The launcher's question died with the old node, and was repeated after 208 ms. In one trace all stood idle for 0.1 s |
| The engine ticks at once then | Resets began up to 42 ms late |
| Loading pages writable | Dropped. The first step took 456 and 501 ms against 388 and 467, and later ones gained nothing that showed |

Together, in three pairs in turns on 8 ranks: the first step ended 0.95, 0.91 and 0.94 s after the kill, against 1.12, 1.00 and 1.12 at 1822173.

A node does not serve while it reads its log. With the quick start that takes 0.04 s at 24 MB a rank, and about 0.1 s at 160 MB. The survivors put their dirty pages by meanwhile, and the attempt needs the node as a keeper anyway.

With a node lost for good and its core free, steps on 7 ranks took 1.4 to 1.8 times as long. The guest has its own core, but one thread exchanged both ranks' strips. Since ranks pass those themselves, it is [1.13](cost-of-protection.md).

## Opening pages as they are loaded

The reloader now opens each unshared page that it loads, up to three quarters of the dirty limit. These are of 58f7351c with a switch, on 16 ranks of an idle machine.

| ms | Protected | Opened |
| --- | --- | --- |
| 10 fields: the first 14 steps after each of four kills in one run | 1,602; 1,511; 1,206; 1,628 | 1,488; 960; 1,276; 1,009 |
| 70 fields: the first step, two runs in turns | 559; 447 | 654; 694 |
| The next 23 | 1,655; 1,809 | 1,461; 1,589 |

So it gains about 0.3 s with 24 MB a rank, some of that by making [a lasting slowdown](cost-of-protection.md#a-restart-left-the-job-slow-for-good) rarer. With 160 MB it only moves the cost into the first step.
The guess that 65 steps each lose 10 ms to opening a field was wrong: steps 25 to 69 showed no sure difference. The price is a snapshot and one more fingerprint for each page that is only read.

Ranks stood still for 0.52 to 0.66 s in those twelve restarts. One trace on a busy machine:

| Seconds after the kill | |
| --- | --- |
| 0.06 | The launcher hears of the death |
| 0.12 | The node's next start runs |
| 0.22 | Its shards serve, and the ranks are started |
| 0.53 | The ocean has made its own start, and the restore's resets begin |
| 0.56 | Those are over at the new node |
| 0.66 | Rank 0 computes |

## Ranks were held at their barriers

A profile of a restart on 8 ranks showed all cores idle for 0.25 s of the first step, after the pages were back. Barriers came 12.8 ms apart, which is a node's limit for holding a rank.
A replay holds its rank for 0.7 ms and four round trips, and gives that up once it has run out a few times. By our reading, the reload's late echoes made it longer than the node's limit, so it never ran out. It now counts the distance, which is zero on one machine.

On a busy machine with 70 fields, the 70 steps after a restart lost 0.96 and 1.15 s before, and 0.29 s in one run after. Ranks stood still for 0.63 to 0.70 s in all three.
In turns, over 40 steps, a restart took 2.24 and 1.97 s in all at 009e1c2, and 1.12, 1.21 and 1.17 s with this and the other changes since.
Between machines, a round trip of over 3 ms still makes the hold outlast that limit.

## Left

- Imports are asked for anew, and a new node learns its strips from nothing.
- Each page is still a `Fetch` of its own. Packed runs might halve the first step.
- A node gives up after 16 requests in a row that bring nothing. One survivor of seven adopted nothing, perhaps for that reason.
- Placement across machines does not know their cores, so a free core with no slot is found only by chance.
