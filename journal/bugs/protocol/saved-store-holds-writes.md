# A saved store on a shard that was down held up its process's writes and syncs

**Found by** an independent test of the core.

**How it showed.** A store was saved because another node read it. Three of its keepers then stopped or lost their disks, and the process's writes to healthy pages and its syncs only timed out.

**Cause.** Before a call confirms a store, the node must know that no restore has undone it, and asked only that store's shard.

**Fix.** A restore has not ended until every shard has run it, so a lease on any shard will do. A node that has none asks one shard after another.

**Test.** `StuckShard.HoldsUpNoCallForAStoreThatItHasSaved`.

**Cost.** A walk through the node's tenancies while the store's own shard has no lease.
