# A job that never restores was resumed on its own half-done work

Found by an independent test of the job record. After `fdsm load`, a job that never calls `fdsm_restore` was killed. The same command
then said that it resumed from the checkpoint, put nothing back, and ended with status 0 and wrong numbers.

Cause: a job's first change was recorded only while there was no checkpoint, and every load makes one.

Fix: it is also recorded while the job has not restored. The same command is then refused, until a load or a restore replaces those changes.

Test: `test_a_checkpoint_does_not_let_a_job_that_never_restores_repeat_its_stores` in `tests/job/test_unfinished.py`.

Cost: such a job's first write waits for one change of the record, which uses a byte that was spare.
