# Long sections delay a checkpoint by three times their length

Status: fixed for a rank's own threads by [lock-waits-for-own-checkpoint.md](../../lock-waits-for-own-checkpoint.md). The sections of its other processes are still let in by turns.

- **Found by:** An independent test of the fixes to checkpoints.
- **How it showed:** Each rank's worker did sections of 3 s under a lock of its own, and a checkpoint took 9.8 s.
- **Cause:** New sections are let in by turns, in case one that is under way waits for them. The turns start at half a lease.
- **Fix:** None. A node cannot tell a section that works from one that spins until a new section has run. The second needs new ones let in after some bound, and a first that is longer than that bound then costs another section.
- **Test:** `Gathering.ThoseOfItsRanksOtherProcesses*`, expected to fail.
- **Cost:** None.
