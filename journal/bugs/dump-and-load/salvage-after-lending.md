# `dump --salvage` copied nothing after a job that lends

Status: replaced by [lending-without-marks.md](../../lending-without-marks.md).

**Found by** an independent test of the operator's tools.

**How it showed.** With three keepers lost during the job, `--salvage` failed on the first lent page and asked for `--accept-loss`, which changed nothing.

**Cause.** The salvage ignored that option.

**Fix.** It tells the nodes that the job's lost pages are given up. It does so through the era, because the job record may be among what is lost.

**Tests.** `test_the_rest_can_be_dumped_after_a_job_that_lends`, and the same with the record lost, in `tests/dump/test_losses.py`.

**Cost.** None.
