# Outsiders' locks wait for a restore that has yet to begin, and can hang the job

**Found by** an independent tester of the fix that keeps outsiders' sections out of a job's restore. That fix brought it in; 0.2.0 does not hang.

**How it showed.** Rank 0 called `fdsm_restore` on a block with a checkpoint. Rank 1's set-up first ran a tool, outside the job, that read a word under a lock. The tool waited for the restore, and that for rank 1.
With a barrier before the restore, the job ended.

**Cause.** By reading: `Checkpoints::restore` announces the restore before the ranks have met, and outsiders' locks wait from then on.

**Fix.** None has been tried. The locks should wait only once all ranks have come. `Gathering.NoOutsidersSectionBeginsDuringAJobsRestore` holds the restore open with a late rank, and would need another way.

**Test.** `lock-waits-for-late-rank`.
