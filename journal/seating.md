# A copy on the writer's machine

**The problem.** Between machines a checkpoint is bound by the bytes that leave each one. The protected twin keeps one copy on its own disk and sends two. fdsm sent three,
unless the writer's machine happened to hold one of the shard's five seats.

| option | verdict |
| --- | --- |
| Start shards out in rank order along the ring | Free, but it fits only programs whose tiles are equal and fill the block. The ocean's are not |
| A sixth, local copy that counts | Changes every quorum |
| Move a seat to a shard's main writer | The shard stands still while its pages are copied |
| **Built:** seat the first writer, while the shard is empty | An ordinary replacement with nothing to copy. No safety rule changes |

The steward decides when a lending rank registers to write, once an attempt. It leaves the shard alone if it has other writers, is under 1 MB, or has a keeper on that machine, and
if the rank's node has two seats in five more than its share. No domain comes to hold more seats than before. The writer is not made steward: loads go to a node's own seat anyway.

**What it costs.** A reset for each shard when a job first fills its block, and a notice of it to every host. Keepers are no longer all neighbours on the ring. Among 400 hosts, about
0.25% of all triples then share a shard, against 0.02%, which matters only beyond the two failures that are promised. A rank that has moved to another host sends three copies again.
Writes with a stride can pass the share, because reading ahead asks many stewards at once.

## Measured, and switched off

The ocean with neighbour waits and a checkpoint each step: 120 ranks on 30 virtual machines of 4 cores, with tunnels and a round trip of 2 ms. Runs of 8 or 9 steps took turns, and all
gave the twin's digest. These machines vary by up to two times.

| | median step, s |
| --- | --- |
| Seated | about 3.5; 1.22; 2.22 |
| Not seated | 1.52; 1.4; 2.0 |
| The protected twin | 1.65; 1.72 |

**No gain shows.** The checkpoint took 0.61 s in the first run without seats, against the twin's 1.2, and 0.45 to 1.8 s in the first with them. The wrong guess was that bytes were still what binds:
after packing, the waits of the exchange are the larger part, and vary more than a third of a checkpoint. The bytes sent were not counted in these runs.

With 400 ranks on 100 machines, 3,550 seatings took 25 s, and two runs did not finish nine steps in 70 s, against about 55 s without them. Each seating is announced to every host, which is the likely cause.
So `seat_writers` is off. Before it goes on, a steward's seatings should share one reset and one announcement.
