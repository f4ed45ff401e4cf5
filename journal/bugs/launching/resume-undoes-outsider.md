# A resumed job undid another process's acknowledged write

**Found by** the project's own review, and repeated by an independent test.

**How it showed.** A launcher was killed or paused, a process wrote and was told OK, and the job's next restore took that back.

**Cause.** The end of a run opened the block, although the job could go on.

**Fix.** The block stays held until the job finishes or is given up. A launcher that was taken for dead cannot go on once it is given up. After that the first write is noted in the record, and the job's command is refused without `--resume`.

**Test.** `WholeBlock.NobodyWritesWhat*`; `test_outsiders_cannot_write*` and `test_a_job_that_was_given_up*` of `job.unfinished`.

**Cost.** After a failed job, programs that write must first restore, or the loss must be accepted.
