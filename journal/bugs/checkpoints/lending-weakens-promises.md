# By default, one crash put a confirmed store out of reach

Status: replaced by [lending-without-marks.md](../../lending-without-marks.md).

**Found by** the project's own review, and repeated by an independent test of clients' histories.

**How it showed.** Two ranks took turns at a page, and one synced. The other's node was killed. With all keepers healthy the page was refused,
and `--accept-loss` gave a word older than an outsider had read.

**Cause.** Lending, which was on by default. A sync clears the marks only of pages that its node still owns, and outsiders are lent to like ranks.

**Fix.** Lending is off unless `--lending` is given. With that option the behaviour is as before.
Ending the lending of single pages was considered and not built: a sync, write or atomic would have to find every page that its process has stored to,
wherever that has gone since, and keep it unmarked there until the next checkpoint.
Once a later store to such a page has been lent and lost, only two answers are left: to refuse the page, or to give bytes older than a rank has read.

**Test.** `test_stores_that_were_confirmed_or_read*` of `job.unfinished`. `faults.ocean.unlent` runs the ocean under faults with the default.

**Cost.** By the earlier figures for 16 ranks, the ocean makes 10,600 steps an hour instead of 14,900 with a checkpoint each step, and 17,900 instead of 60,400 with none.
Checkpoints overlap only with `--lending`.
