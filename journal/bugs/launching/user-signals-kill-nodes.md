# SIGUSR1 to all of a job's processes crashed its nodes

- **Found by:** An independent test of the launcher.
- **How it showed:** With `--durability memory` the block was gone.
- **Cause:** Nodes, the guardian and stand-ins kept the default action.
- **Fix:** All but the ranks ignore SIGUSR1 and SIGUSR2 from their start. The guardian also ignores the signals that stop a job.
- **Test:** `launch.endings`, `test_the_users_signals_*`.
- **Cost:** None.
