# A copy on the writer's machine

**The problem.** Between machines a checkpoint is bound by the bytes that leave each one. The protected twin keeps one copy on its own disk and sends two. fdsm sent three,
unless the writer's machine happened to hold one of the shard's five seats.

| option | verdict |
| --- | --- |
| Start shards out in rank order along the ring | Free, but it fits only programs whose tiles are equal and fill the block. The ocean's are not |
| A sixth, local copy that counts | Changes every quorum |
| Move a seat to a shard's main writer | The shard stands still while its pages are copied |
| **Chosen:** seat the first writer, while the shard is empty | An ordinary replacement with nothing to copy. No safety rule changes |

The steward decides when a lending rank registers to write, once an attempt. It leaves the shard alone if it has other writers, is under 1 MB, or has a keeper on that machine, and
if the rank's node has two seats in five more than its share. No domain comes to hold more seats than before. The writer is not made steward: loads go to a node's own seat anyway.

**What it costs.** A reset for each shard when a job first fills its block, and a notice of it to every host. Keepers are no longer all neighbours on the ring. Among 400 hosts, about
0.25% of all triples then share a shard, against 0.02%, which matters only beyond the two failures that are promised. A rank that has moved to another host sends three copies again.
Writes with a stride can pass the share, because reading ahead asks many stewards at once.
