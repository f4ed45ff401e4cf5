# A copy on the writer's machine

Status: current, but for the other four seats: see [keeper-groups.md](keeper-groups.md).

**The problem.** Between machines a checkpoint is bound by the bytes that leave each one. The protected twin keeps one copy on its own disk and sends two. fdsm sent three,
unless the writer's machine happened to hold one of the shard's five seats.

| option | verdict |
| --- | --- |
| Start shards out in rank order along the ring | Free, but it fits only programs whose tiles are equal and fill the block. The ocean's are not |
| A sixth, local copy that counts | Changes every quorum |
| Move a seat to a shard's main writer | The shard stands still while its pages are copied |
| **Built:** seat the first writer, while the shard is empty | An ordinary replacement with nothing to copy. No safety rule changes |

A lending rank asks for a seat when it registers to write, unless the shard is under 1 MB, has a keeper on its machine, or its node has two seats in five more than its share.
The steward agrees once an attempt, if the shard is empty and has no other writer. No domain comes to hold more seats than before. The writer is not made steward: loads go to a node's own seat anyway.

**What it costs.** A reset for each shard when a job first fills its block. Keepers are no longer all neighbours on the ring. Among 400 hosts, about
0.25% of all triples then share a shard, against 0.02%, which matters only beyond the two failures that are promised. A rank that has moved to another host sends three copies again.

## First measured, and switched off

The ocean with neighbour waits and a checkpoint each step, 120 ranks on 30 virtual machines. Median steps were 3.5, 1.22 and 2.22 s seated, and 1.52, 1.4 and 2.0 s not.
With 400 ranks, 3,550 seatings took 25 s, since each was announced to every host by itself. So it was off by default.

*Wrong guess:* that bytes no longer bound the checkpoint. Step times on those machines vary by more than the gain, and the bytes had not been counted.

## Switched on

A steward now announces its seatings together, two leases after the first. A node that has not heard learns from the four keepers that stayed.
400 ranks on 100 machines, `--fields 8`, one run each, back to back. Counts are of the median machine, in a step:

| | not seated | seated | protected twin |
| --- | --- | --- | --- |
| MB sent | 136 | 90 | |
| Packets sent | 16,000 | 9,100 | |
| The nodes' processor time, s | 2.1 | 1.4 | |
| The checkpoint, median of the last five steps, s | 3.74 | 0.98 | 1.14 |
| The step, s | 6.54 | 3.15 | 2.24 |

The first of those runs had the more starved machine, so the counts say more than the times. The 3,585 seatings of a later run took 3 s, within the fill.

The share was first the steward's to judge, from the announcements. Once they came late, a rank that filled the whole block passed it, and a story caught that. The writer now counts for itself.
