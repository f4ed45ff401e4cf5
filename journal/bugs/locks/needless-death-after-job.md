# A lock that was held at a job's checkpoint reported a death after the job

Status: fixed. The part that was open is replaced by [locks-in-doubt.md](../../locks-in-doubt.md).

**Found by** the simulator, with seeds 17542 and 18483.

**How it showed.** "calm: 1 locks were broken, and restores explain only 0". A process outside the job had held the lock at one of the job's checkpoints, where it could only read. After the job and a restore, the next holder got `FDSM_HOLDER_DIED`.

**Cause.** A restored table was compared with the block's count of changes as it stood when the table was loaded. Once the job had ended, every holder looked like [one that had outlasted it](lock-outlasts-its-job.md).
Loading the tables right after a job's restore mended only the restores within the job.

**Fix.** The block's state says how many of its changes came after the last checkpoint, and a restored table is compared with the count at that checkpoint. Each steward loads its tables after every restore, before a later checkpoint can move that count.
A later checkpoint that comes first, or more than 255 changes, can only report a death too many.

**Test.** `Gathering.ALockThatAJobsRestoreHasFreed*`, `Gathering.NorOneThatARestoreAfterTheJobHasFreed`, `Gathering.ButOneThatOutlasted*`.

**Cost.** One byte in a seal, and one of the job record that was unused. One load of each lock table that has ever been used, at each restore.

## After many changes, or a checkpoint at once

**Found by** reading the fix above.

**How it showed.** In the simulator, the same needless death came after 150 restores of one checkpoint, and after a checkpoint that was taken while the lock's table could not be read.

**Cause.** The count at the checkpoint was worked out from a byte that stops at 255, and as of the table's loading, not of the restore.

**Fix.** The job record has the whole count, in the last four bytes of its reason's text. Each restore takes it to the shards, whose records keep it. The byte in the era and the seal is gone.

**Test.** `HeldAtAJobsCheckpoint.NoDeath*` and `HeldAtAJobsCheckpoint.NorIfACheckpoint*`, which both failed before.

**Cost.** Four bytes in a view and a record. The reason why an attempt ended is cut at 251 letters.

## After two restores

**Found by** reading the fix above.

**How it showed.** In the simulator: the table could not be read at the first restore, and a checkpoint and a second restore followed. It also showed if the table was read between those two, since it was then stored too late for that checkpoint.

**Cause.** A table was judged by the shard's last restore, and not by the first since it was stored.

**Fix.** A steward remembers the restores of its shard's last eight restored checkpoints, and judges a table by the first that followed it.

**Test.** `HeldAtAJobsCheckpoint.NorIfThatOneIsRestored*` and `NorIfItsTableIsLoadedBetween*` fail without it. `ButIfALaterHolder*` checks that a real cut is still reported.

**Cost.** At most 128 bytes for each shard at its steward.

**Still open** (`needless-death-after-two-restores`): a steward that did not serve the first restore judges by a later one, which can only report a death too many. The shard's record would need that list.
A restore could wait for every table, but one unreadable lock page would then hold up every restore.
