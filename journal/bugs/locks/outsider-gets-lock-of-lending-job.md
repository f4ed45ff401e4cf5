# An outsider got a lock of a job that lends

Status: replaced by [lending-without-marks.md](../../lending-without-marks.md).

**Found by** an independent test of checkpoints and restores.

**How it showed.** A process waited for a lock while a job with `--lending` made its first restore. The restore freed the lock and gave it to the waiter,
although outsiders' locks are `FDSM_INVALID` in such a job. The ranks waited for as long as it kept it.

**Cause.** A node refuses such a grant if its era names a lender. The job record names it only after every shard is restored, so the grant came first.

**Fix.** The node also looks at the lender that the lock's own shard was restored for.

**Test.** `Lending.OutsiderThatWaitsForALockAtTheFirstRestoreIsRefused`.

**Cost.** None.
