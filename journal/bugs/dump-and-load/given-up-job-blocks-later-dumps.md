# A job that was given up stopped the dumps of later ones

Found by an independent test of the job record. After `fdsm dump --accept-loss` another job finished. A dump was then refused, with the
advice to restore, which would have erased that job's results.

Cause: only a job that had restored cleared the mark of a half-done step.

Fix: so does any job that finishes on a block which no unfinished job holds.

Test: `test_a_job_that_was_given_up_does_not_stop_the_dump_of_a_later_one` in `tests/job/test_unfinished.py`. Cost: none.
