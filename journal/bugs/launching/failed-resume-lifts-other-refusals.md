# A --resume that failed at once let a finished or changed job run unasked

- **Found by:** an independent test of recent fixes.
- **How it showed:** The plain command was refused, and `--resume` failed at start-up. The plain command then ran with status 0: a finished job
  gave 200 in place of 100, and one with another program or input file went on from the old checkpoint.
- **Cause:** The start of a run replaced the record's last job and its list of inputs, which is all that those refusals rest on.
- **Fix:** The record says that only `--resume` let the job begin, until it restores or makes a checkpoint. The plain command is refused meanwhile,
  also after the job has been given up, as it would have been with no `--resume` in between. A first version also refused a job that had
  changed the block and been given up, which must resume.
- **Test:** `test_a_resume_that_fails_at_once_does_not_let_a_finished_job_run_again`, `test_a_changed_job_needs_resume_until_it_has_restored`.
- **Cost:** One spare byte of the job record. `--resume` reads the input files to compare them, as the plain command does.
