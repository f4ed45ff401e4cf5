# An HDF5 file that was first opened after the detach had no guard

- **Found by:** The fixer of [that guard](old-rank-writes-netcdf.md), by reading.
- **How it showed:** A rank of a lost attempt woke, and overwrote the result of the next attempt.
- **Cause:** The guard outlasted a detach only if a file had been opened by the last checkpoint.
- **Fix:** In a process that has restored or taken a checkpoint as a rank, any opening for writing by NetCDF or HDF5 starts the guard first. After a detach it joins the attempt again, and ends the process if that is over.
- **Test:** `output.writers`, `test_a_rank_whose_attempt_has_ended_*`.
- **Cost:** That opening waits for the node.
