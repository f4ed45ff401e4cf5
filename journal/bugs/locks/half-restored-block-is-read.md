# Readers saw a half-restored block, for ever if the restore's node died

**Found by** an independent test of the core.

**How it showed.** After a restore outside a job whose node was killed, reads gave 101 words restored and 27 not. A lock section then read an undone value, and wrote it into the restored block.

**Cause.** Shards are put back one by one. Only writes waited for the end, and only they finished a restore that had been left.

**Fix.** Reads, faults and locks wait too, and finish it. Their patience is one lease, doubled each time that the restore has been called off, as for a checkpoint.

**Test.** `WholeBlock.AReadAfterARestoreThatWasCutShort*`, `WholeBlock.NoSectionBeginsOnAHalfRestoredBlock`.

**Cost.** Reads wait during such a restore, so also while it waits for a shard that lacks keepers.
