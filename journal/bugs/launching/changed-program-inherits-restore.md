# A changed program was restarted although it never restores

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A script was edited and run with `--resume`. After a kill it ran again on its own changes: status 0, wrong sum.
- **Cause:** "Has called `fdsm_restore`" was forgotten only when the command changed.
- **Fix:** It is forgotten when the program, its libraries or its modules change, too. A job that only resembles one that restores is
  restarted only if the launcher will put the block back first.
- **Test:** `Orders.AChangedProgramIsNotTakenToRestore`.
- **Cost:** A rebuilt program that is killed before its first restore ends the job.
