# A launcher blamed healthy nodes for its wait

**Found by** `test_ranks_that_wait_for_dead_shards_are_given_up_on`, which failed on a busy machine.

**How it showed.** With nodes 6 to 9 of twelve dead, the launcher gave up "without node 0, ... node 5 and 6 more".

**Cause.** A survey listed keepers that had yet to catch up in some shard together with absent ones, by number, and a message names only six.

**Fix.** The absent come first.

**Test.** That one. It fails only if its last survey meets such keepers.

**Cost.** None.
