# A restore hid a cut section whose lock had been granted while a job had the block

**Found by** an independent tester of the core.

**How it showed.** An outsider got a lock while a job ran, and wrote under it after the job. Or a rank died in a section, and `--accept-loss` kept the block.
After a checkpoint and a restore, the lock gave `FDSM_OK` over half a section.

**Cause.** No checkpoint of a job that restores cuts a section that writes, so a restore dropped the holders of that time. But a grant can outlast the job.

**Fix.** A lock table is stored with the block's count of changes of state. Once that has risen, all its holders count as ones that a checkpoint may cut.

**Left open.** Doing so for the live holders of a job that lends failed 10 of 6,179 seeds with needless deaths: its checkpoints are committed while it goes on, and so
keep later grants. They are left out. So the bug remains for a rank of such a job that dies together with its node, if `--accept-loss` follows.

**Test.** `Gathering.ARestoreReportsACutSectionThatBegan*`, `Gathering.SoItDoesThatOfARankWhoseNodeDied*`.

**Cost.** Four bytes of a receipt that were zero. A lock that was held while a job's checkpoint was committed by a process outside the job gives `FDSM_HOLDER_DIED`
if that checkpoint is restored after the job. See also [needless-death-after-job.md](needless-death-after-job.md).
