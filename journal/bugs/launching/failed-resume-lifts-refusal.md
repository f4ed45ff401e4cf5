# A --resume that failed at once lifted the refusal of a half-done job

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A job that never restores was stopped half way, and `--resume` failed at start-up. The plain command then ran
  on the half-changed block, and gave 135 in place of 100 with status 0.
- **Cause:** Every job's start forgot that the last one had left changes which nothing can undo.
- **Fix:** That is kept until a job finishes, erases the block or has a checkpoint to restore.
- **Test:** `test_a_resume_that_fails_at_once_does_not_lift_a_refusal`.
- **Cost:** A job that is resumed on such a block is not restarted until it has its first checkpoint.
