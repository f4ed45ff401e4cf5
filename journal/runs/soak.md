# Long runs

**The problem.** A job runs for days, and a cluster for longer. Nothing may grow or wrap.

## The soaks

The first soak printed its figures and judged none of them, and made 8 million migrations in its hour, because every operation is recorded and checked. More
pages or nodes gave fewer. Now a process on each node also moves runs of pages and checks its own stores, which gives 30 to 70 million an hour. The run
fails if memory, disk use or hops rise from third to third. `ocean-soak` does the same for the main job, whose barriers, checkpoints and prefetching the first never ran.

Both ran with six nodes, seed 1 and their logs in memory, on eight cores that other work shared. Figures are the medians of each third of the run.

| | `soak`, 4bdcec7 | `ocean-soak`, 037838d |
| --- | --- | --- |
| Length | 61 minutes, 69 million migrations, 36.6 million operations checked | 45 minutes, 1,802 steps, 346 restarts, the serial digest |
| Faults; violations | 620; none | 529; none |
| Memory of the node that never failed, MB | 29.4, 29.9, 29.7 | 23.2, 25.3, 25.3 |
| All logs, MB | 49, 62, 58 | 57, 56, 62 |
| Mean hops; the most | 1.51, 1.52, 1.50; 8 | 1.07, 1.07, 1.05; 5 |
| Median wait; time of a step, ms | 1.2, 1.6, 0.8 | 173, 137, 127 |

The logs rose at first to 11 MB a node, around 2 MB of live data, and stayed there: that is compaction's slack and the spare segments. The ocean's first soak
failed after four minutes by its own fault. The job had taken a step before the test began to wait for it.

## With lending

`ocean-soak --overlap`, with seven nodes and their logs on disk, on a machine that other work overloaded. That load moved a step's time tenfold
from one minute to the next, so the step times show no trend either way.

| | d0981d8, barriers | a9eeda3, neighbour waits |
| --- | --- | --- |
| Length | 61 minutes, 2,402 steps, 399 restarts, the serial digest | 36 minutes, 1,402 steps, 227 restarts, the serial digest |
| Faults; verdict | 675; **failed**, for memory | 393; passed |
| Memory of the node that never failed, MB | 25.65, 27.74, 30.62 | 25.9, 28.0, 28.0 |
| All logs, MB | 57, 65, 64 | 61, 65, 62 |
| Mean hops; the most | 1.06, 1.05, 1.06; 7 | 1.01, 1.01, 1.01; 7 |
| Time of a step, ms | 466, 563, 618 | 278, 489, 248 |
| The nodes' processor time in a step, ms | 446, 483, 419 | 349, 308, 285 |

The first run's last third is 1.104 times its second, where 1.1 is allowed. Memory rose in a few steps of about 2 MB.

**The cause was a high-water mark, and no leak.** A profile of that node's live heap every 20 s, through 129 faults, had one call site that grew by more than 0.1 MB: the transport's shared buffers,
from 0.6 to 2.7 MB. Each doubled when a larger batch than ever went through it, and was kept up to 4 MB. The largest batches need a rare coincidence of faults, so a step could come at any time. Batches are now
limited by bytes, and a buffer of over 0.5 MB is freed ([memory.md](../memory.md)).

With that, two runs of an hour passed, on the same overloaded machine:

| | 1c6c6eb, barriers | a5598c4, neighbour waits |
| --- | --- | --- |
| Length | 61 minutes, 2,402 steps, 433 restarts, the serial digest | 61 minutes, 2,402 steps, 444 restarts, the serial digest |
| Faults; verdict | 723; passed | 732; passed |
| Memory of the node that never failed, MB | 22.97, 25.05, 25.05 | 27.14, 27.18, 27.16 |
| Of the largest node | 25.1, 29.3, 25.1 | 27.3, 27.2, 27.3 |
| All logs, MB | 56, 64, 58 | 63, 59, 62 |
| Mean hops; the most | 1.01, 1.01, 1.01; 8 | 1.03, 1.03, 1.02; 7 |
| Time of a step, ms | 154, 213, 336 | 320, 203, 161 |
| The nodes' processor time in a step, ms | 298, 345, 427 | 429, 344, 394 |

In the first, the node that never failed took one more huge page in its 17th minute, and no other. A node that meets a burst keeps that memory until it restarts; one had 35.6 MB.
The times followed the machine's other load. To tell that from ageing, a new cluster of the same build ran beside the first run's minutes 51 to 57: its steps took 349 ms and 507 of processor
time, and the old cluster's 385 and 449.

## With `fdsm_step` and an archive

`ocean-step-soak --nodes 6`, on four cores that other work shared. The pacer allows 20 steps every 5 s, so the ranks often wait. There were 14 kinds of fault, and no power cut.
Memory and descriptors are those of the node and launcher that never failed, and of the largest rank.

| | 009e1c2, neighbour waits | 40e6b80, barriers |
| --- | --- | --- |
| Length | 70 minutes, 15,620 steps | 60 minutes, 14,420 steps |
| Digest and kept log | The serial run's | The serial run's |
| Faults; restarts; those in a round's calm third | 65; 31; 0 | 60; 18; 0 |
| Verdict | Passed | **Failed**, for the node's memory |
| The node's memory, MB | 27.4, 25.1, 25.2 | 29.9, 24.6, 29.8 |
| The launcher's | 18.4, 18.8, 18.7 | 24.2, 25.7, 25.8 |
| A rank's | 27.5, 27.6, 27.6 | 27.7, 27.5, 27.5 |
| Descriptors of the three, in every third | 65; 43; 22 | 65; 43; 22 |
| The node's mappings | 117, 123, 123 | 112, 112, 115 |
| All folders, MB | 84, 85, 86 | 81, 85, 86 |
| The archive's MB; all files, in every third | 13.6; 123 | 13.6; 123 |
| Time of a step, ms | 43, 73, 44 | 139, 45, 74 |

The second run's last third is 1.21 times its second, where 1.1 is allowed. It does not look like a leak: memory went back and forth between 24.5 and 30 MB, mostly with the other load,
and was 29.9 in the first minute, never over 30.1, and 24.7 in the 59th. What holds those 5 MB was not traced. The limit is unchanged, and the run was not repeated.
Step times followed that load too, up to 1.4 s while a whole audit shared the cores, so they cannot show a small trend.

## What could wrap

| number | bits | lasts |
| --- | --- | --- |
| **Checkpoints, in a cluster's life** | 32, stored | 50 days at a thousand a second, which a tiny job in memory can do. A restore would then have chosen the wrong versions, so they are now refused first |
| A shard's resets | 32, stored | 13 years at ten a second |
| Attempts, restores | 32, stored | Longer: each takes a reset of every shard |
| Barriers of an attempt, in a beat | 40 | 3 years at 10,000 a second. Beats only guide prefetching |
| A node's count of beats | 32 | It forgets its habits and starts again |
| Records under a TLS key | 23 | The key changes |
| A page's saves and handoffs | 57, 58 | |
| Handles and the log's slots | 32 | They are reused, so they count live versions |
| Messages, requests, bundles, rounds, tickets, frames, times | 64 | |

## What could grow

Every table of the core is emptied as its work ends, or has a bound, except three that gain an entry for each dead reader until the shard's next reset: the keeper's
tenants, an owner's evictions, and the copy set of a page that is never written. That is about 200 bytes a shard and 32 a page, for each restart of a node that read them.
They [now have a bound too](../bugs/protocol/dead-readers-pile-up.md).

## The parts that are new in 0.3.0

By reading, for 400 hosts and 30 days, which is 2.6 million seconds. The search covered new fields of under 64 bits, packed numbers, and new containers from which nothing is removed. Nothing needed a change.

| number | bits | in 30 days |
| --- | --- | --- |
| Meetings on one ticket | 20 | The last goes to the nodes, which give a new ticket |
| Tickets of an attempt | 43 | 3% used, if nodes held 100,000 meetings a second |
| Barriers in a beat's name, as ranks count them | 40 | 24% used at 100,000 a second. It wraps above 424,000 a second. Names only say when a strip is sent, so that would cost time |
| Ranks' meetings in a node's name for a beat | 12 | While the node learns, every 2,048th goes to it |
| Frames of a sealed connection, which are its nonces | 64 | The key changes after 64 GiB, or 67 million frames |
| Steps, credits, imports, exports, sections, positions in rings, visits of a site | 64 | |
| The board's bell; a scribe's beat | 32; 16 | They wrap, and are only compared for equality |
| Copies, claims and tasks of an archive; runs | 32 | 136 years at one a second |
| Pages in a scribe's report | 32 | The largest block has 2^28 |
| Suspensions of a guess, and of tickets | 16 | Capped |

| table | bound |
| --- | --- |
| The job record | One page, with the last 16 restarts and 30 ranges of nodes in each set |
| A job's note | 32 commits, and a line for each rank |
| A roster | 512 imports, 512 exports and 4,096 beats |
| A timetable | 8,192 beats and 64 cues a page. It starts again at 4,096 sites |
| A rank's lanes | One for each rank that it has met, and 192 connections. They end with the attempt |
| Probations, questions about skips, subscribers, stragglers told of | One for each node, shard or rank |
| Surveys for stragglers | 16 |
| An archive | `--keep` copies and a draft, and more while the newer ones cannot be checked |
| `.NAME.fdsm-cut` | **None**, since the bytes may be someone else's. An ordinary restart adds nothing |
