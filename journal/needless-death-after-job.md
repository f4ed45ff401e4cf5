# A lock that a job's restore had freed reported a death after the job

**Found by** the simulator, with seed 17542.

**How it showed.** "calm: 1 locks were broken, and restores explain only 0". A process outside the job had held the lock at one of the job's checkpoints, and the job had restored that. A rank of the next job got `FDSM_HOLDER_DIED`.

**Cause.** A restored table's holders were freed only when the table was next used. If the job had ended by then, the holder looked like [one that had outlasted it](lock-outlasts-its-job.md), and so counted as cut.

**Fix.** After a restore while a job has the block, each steward loads its lock tables at once, and saves those in which it has freed a holder.
A restore after the job still reports another process's lock that was held at the checkpoint, as `fdsm_restore` says it does.

**Test.** `Gathering.ALockThatAJobsRestoreHasFreedReportsNoDeathAfterTheJob`.

**Cost.** One load of each lock table that has ever been used, at each such restore.
