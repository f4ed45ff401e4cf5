# A restore after a job reports a death in a section that was not cut

**Found by** the simulator, with seed 17542.

**How it showed.** "calm: 1 locks were broken, and restores explain only 0", just after a restore that followed a job. The seed passes if `LockTables::follow_block` marks no holder.

**Cause.** By that trial and by reading, it is the cost of [reporting a section that outlasts its job](lock-outlasts-its-job.md). The job's checkpoint keeps a lock table with a holder. If that table is first used after a restore when the job
no longer has the block, it looks like one that a later checkpoint has kept, so its holder counts as cut. No data is lost: the next holder is told to check a section that is whole.

**Fix.** None has been tried. The table would have to know whether the restored checkpoint was the job's own.

**Test.** None. A story in which an outsider held the lock across the job's checkpoint did not show it.
