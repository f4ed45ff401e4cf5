# A restore hid a cut section whose lock had been granted while a job had the block

**Found by** an independent test of the core.

**How it showed.** An outsider got a lock while a job ran, and wrote under it after the job. Or a rank died in a section, and `--accept-loss` kept the block.
After a checkpoint and a restore, the lock gave `FDSM_OK` over half a section.

**Cause.** No checkpoint of a job that restores cuts a section that writes, so a restore dropped the holders of that time. But a grant can outlast the job.

**Fix.** A lock table is stored with the block's count of changes of state. Once that has risen, all its holders count as ones that a checkpoint may cut.

The holders of a job that lends were left out at first, since 10 of 6,179 seeds failed with needless deaths. They are in, now that [a job's own checkpoint is told from others](needless-death-after-job.md).

**Test.** `Gathering.ARestoreReportsACutSectionThatBegan*`, `Gathering.SoItDoesThatOfARankWhoseNodeDied*`, `Gathering.SoItDoesIfThatJobLent`.

**Cost.** Four bytes of a receipt that were zero.
