# One slow disk kept two dead keepers from being replaced

**Found by** an independent tester of the keepers.

**How it showed.** Two of eight hosts died, and a third took 0.8 s a sync. After 70 s eight shards still had both dead keepers, and were reset again and again.

**Cause.** With two keepers away the newcomer's seal is needed. The reset waited half a lease for it and called the replacement off, and the next chose the same host.

**Fix.** The steward counts each host's call-offs for that shard, and tries the one with the fewest. The wait doubles with each of that host's, up to eight leases. That was [undone](slow-spare-closes-shard.md).

**Test.** `Keepers.TwoThatAreDeadAreReplacedAlthoughSparesHaveSlowDisks`.

**Cost.** Where every spare is slow, a shard that has only three keepers stands still for one of their syncs.
