# A job was restarted on a block that could not be put back

**Found by** three independent tests.

**How it showed.** Ranks added their shares to the block and called `fdsm_restore`. One was killed before step 0 was saved. They added again, and the job ended with 0 and wrong bits.

**Cause.** The launcher asked only whether the job had called `fdsm_restore`. So did the same command, given again.

**Fix.** In a job with no checkpoint, a node's first change to the block waits until the record notes it. Such a job fails instead of restarting, and its command needs `--resume` or `--fresh`.
A checkpoint at the job's start was weighed: going back to it would undo what other processes wrote before the first restore.

**Test.** `job.unfinished`, the first three by its source.

**Cost.** One use of the record for each node at such a job's first store. A job that never checkpoints needs `--resume` after a failure.
