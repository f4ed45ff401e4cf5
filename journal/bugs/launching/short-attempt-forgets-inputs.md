# An attempt that ended early made the cluster forget the job's inputs

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A launcher was killed just as it resumed a job. An input was then changed, and the same command ended with
  status 0 and other bits.
- **Cause:** The list held only if it had the number of the last attempt, and got that only once every file had been hashed again.
  An attempt whose ranks never started did the same harm.
- **Fix:** The list holds until it is emptied, which the leading launcher does before the first attempt of a job that has no
  checkpoint or was given `--resume`.
- **Test:** `launch.changes`: `test_so_it_is_after_an_attempt_whose_ranks_never_started`.
- **Cost:** One more read and write of a page when such a job starts on a used cluster.
