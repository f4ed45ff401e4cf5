# Outsiders' locks wait for a restore that has yet to begin, and can hang the job

**Found by** an independent test of the fix that keeps outsiders' sections out of a job's restore. That fix brought it in; 0.2.0 does not hang.

**How it showed.** Rank 0 called `fdsm_restore` on a block with a checkpoint. Rank 1's set-up first ran a tool, outside the job, that read a word under a lock. The tool waited for the restore, and that for rank 1.
With a barrier before the restore, the job ended.

**Cause.** Rank 0's node put the restore in the record before the ranks had met, and outsiders' locks wait from then on.

**Fix.** Rank 0's call only closes the block to others' writes, and marks the job as one that restores. The restore itself enters the record once all nodes are at rest.
Three tests had held a restore open with a late rank. They now lose its messages to the shards.

**Test.** `OutsidersLocks.AnOutsiderGetsALockWhileARankHasYetToCallTheRestore`.

**Cost.** One more change of the record in each restore.
