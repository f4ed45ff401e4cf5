# `fdsm dump --restore` undid a job that had finished meanwhile

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A killed job was resumed, and finished at step 25, while `dump --restore` still copied step 10. The dump read again,
  restored again, and left the block at step 20, with status 0.
- **Cause:** Each try obeyed the options anew. So did a first try that had waited for a running job to finish. A load likewise restored by
  a record that it had read before it checked its file.
- **Fix:** `--restore` and `--accept-loss` act once, and lapse if a job has finished since the command began. The node refuses the restore if
  the record has moved on since it was decided on.
- **Test:** `dump.meanwhile`: `test_a_dump_does_not_restore_again_after_the_job_has_finished` and the test after it; `GivenUp.ARestoreThatDependsOnTheRecord*`.
- **Cost:** None.
