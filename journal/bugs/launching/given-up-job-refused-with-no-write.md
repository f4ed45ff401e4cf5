# A job that was given up is refused although nobody has written

Status: replaced by [job-record-state-machine.md](../../job-record-state-machine.md): a job that was given up always needs `--resume`.

- **Found by:** an independent test of recent fixes.
- **How it showed:** A job took over a checkpoint with `--resume`, failed before its restore and was given up. The plain command failed early too,
  and was then refused: "other programs may have written to the block". `--resume` goes on, and nothing is lost.
- **Cause:** A job that is not known to restore shares the block with others, whose writes nothing notes while it runs. So `begin_job` assumes some.
- **Fix:** Open. The test's job had been rebuilt, and such a job now rightly needs `--resume` throughout: see `failed-resume-lifts-other-refusals.md`.
  The bug remains for a job that needed no `--resume`. Two ways were weighed, and neither was built. Assuming no writes lets the next restore undo
  confirmed ones. Holding the block kills other processes that store beside a job that never restores. A fix has to note their writes during the run.
- **Test:** `test_it_resumes_after_that_if_nobody_has_written`, expected to fail.
- **Cost:** None.
