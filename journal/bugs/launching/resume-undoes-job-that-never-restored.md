# Resuming a job undid the writes of another that had never restored

**Found by** the project's own review.

**How it showed.** After a job had failed, a second command ran with `--resume`, wrote and ended with 0. The first was then resumed, and its restore took those writes back.

**Cause.** Ranks may write before their restore, and nothing noted that this one never came.

**Fix.** The record notes such a write before it is made, and forgets it at a restore. Until then any other command is refused, with the two ways on.
The write itself cannot be refused: a changed program may set the block up and then restore.

**Test.** `test_a_resumed_job_does_not_undo_*` of `job.unfinished`.

**Cost.** After a changed program has written and failed before its restore, a further change needs `dump --restore` first.
