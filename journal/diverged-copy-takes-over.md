# One node from a copy of the cluster overwrote the original's block

**Found by** an independent tester of the operator's tools.

**How it showed.** A stopped cluster was copied, and the copy was used. One of its nodes' folders then took the place of the original's, and the whole block became the copy's.

**Cause.** Its records had higher generations. Four keepers without them looked like two that had been away and two that had gone back in time.

**Fix.** Nobody can have been away from a start: a cluster's first reset after a stop is sealed by all five. Each record now names the last such reset in its line. A steward
does not seal if three keepers with their disks have never sealed that one, or share a record that the newer one cannot have followed from. It stops before sealing, so the evidence stays. Three disks that went back
in time look the same, and then the odd one out has the newest data. So the shard stays closed, and `status` names the node and both ways out.

**Tests.** `folders.copies`.

**Cost.** Eight bytes in each view and record.

**Still open** (`diverged-copy-moves-checkpoint`). A copy whose records are older than the original's is taken for one disk that has gone back in time, which costs no page. But its node's era spreads with its first
batch, and with it the number of the copy's last checkpoint. In a cluster of more than five, that also reaches the shards that the node does not keep. Telling an old record of this line from one of another would need
the whole line of starts in each record, and the era would have to wait for that check.
