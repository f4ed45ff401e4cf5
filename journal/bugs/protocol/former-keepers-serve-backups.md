# Former keepers with old disks opened their shard again, and retired keepers were passed over

**Found by** two independent testers, of recorded runs and of the keepers.

**How it showed.** Five keepers were replaced over time, and three got their folders back from a backup. Started while the others were paused, they gave
16 stale reads of 16, and 16 acknowledged writes vanished.

Elsewhere three keepers were retired while the cluster was down. New hosts that started first called their pages lost, and a job went back from step 62 to 12.

**Cause.** [The earlier fix](old-keepers-revive.md) asked the other hosts only if one of the five was blank, but an old disk looks intact. And that question left out
retired hosts, which keep pages until their seats have moved.

A blank disk that had sealed as a newcomer also passed for intact in a seat that it had before it was lost. That lead was shown in the simulator.

**Fix.** Every reset of all five asks the other hosts first. Retired hosts count, less as many as a keeper of that shard has seen hand over. Each keeper stores that
count in its witness, where it goes back in time with the rest of the folder. A node that could not read its folder gives no answer. A newcomer's mark
counts only for seats from then on.

Rejected:

- Counting every retired host. Three that left long ago would hold up each start.
- Asking at a cluster's very first start too. Opening 16,384 shards took 88 messages each, where 75 are allowed. Five folders that have never been started
  were taken for a new cluster, which was [wrong](unstarted-copies-pass-for-a-new-cluster.md).

**Test.** `Finding.FormerKeepersWithDisksFromABackup*`, `Finding.AShardOnRetiredHosts*`, `Finding.ABlankDiskThatWasOfferedASeat*`, and for the cost
`Finding.HostsThatHaveHandedOver*`.

**Cost.** After all its keepers have stopped, a shard waits while three other hosts are down and neither forgotten nor seen to hand over. At such a start every steward
asks every host once. A folder of 0.3.0 has no count, so its first start takes all hosts that are retired by then for gone. Two messages have new fields.
