# Status said healthy for a moment, although a node knew that a copy was gone

**Found by** the simulator, in 11 of its first 26 seeds with the new check of the disks.

**How it showed.** A survey just after a keeper had found its disk dead called every shard whole. So did one while a damaged copy was being fetched again.

**Cause.** The survey took the steward's word for who had caught up, and the steward had not heard yet. A store's doubt ends with its check, whether or not the keeper has its copies back.

**Fix.** The survey goes by each keeper's own answer too. A keeper stays in doubt until its damaged copies are durable again, or a reset has been told of them.

**Test.** `protocol.wear`, `Keepers.OneThatHasJustSaid*`, `Rot.AShardIsNotWhole*`, and the planted `failed-disk-is-a-copy` and `doubt-ends-before-repair`.

**Cost.** None.
