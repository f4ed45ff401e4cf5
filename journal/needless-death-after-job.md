# A lock that a job's restore had freed reported a death after the job

**Found by** the simulator, with seed 17542.

**How it showed.** "calm: 1 locks were broken, and restores explain only 0". A process outside the job had held the lock at one of the job's checkpoints, and the job had restored that. A rank of the next job got `FDSM_HOLDER_DIED`.

**Cause.** A restored table's holders were freed only when the table was next used. If the job had ended by then, the holder looked like [one that had outlasted it](lock-outlasts-its-job.md), and so counted as cut.

**Fix.** After a restore while a job has the block, each steward loads its lock tables at once, and saves those in which it has freed a holder.

**Still open.** A restore after the job reports such a lock all the same (`readers-lock-reports-death`, seed 18483). The steward would have to know that the checkpoint was the job's own, which neither the era nor the restore says.

**Test.** `Gathering.ALockThatAJobsRestoreHasFreedReportsNoDeathAfterTheJob`.

**Cost.** One load of each lock table that has ever been used, at each such restore.
