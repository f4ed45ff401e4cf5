# A note that could not be written or read counted as empty

- **Found by:** A tester of the operator's tools.
- **How it showed:** The home folder was full as a job started. Much later its input was changed and a node was killed, and the job gave 0 with a mixed sum.
- **Cause:** A failed write was dropped, and a restart compared only what the file had.
- **Fix:** A launcher compares the note that it has in memory. If the write fails, it says so, keeps the note in the cluster's folder, and tries again every 2 s. A note that is there and cannot be read ends the job with the cause.
- **Test:** `launch.input_files`.
- **Cost:** None while the folder works.
