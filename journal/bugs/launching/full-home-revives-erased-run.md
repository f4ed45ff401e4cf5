# A full home folder let an erased run go on

- **Found by:** A tester of the operator's tools.
- **How it showed:** The home folder was over its quota for the first seconds of a run with `--fresh`. Later, `--continue` on the earlier hosts went on with the run that had been replaced. After another such start, blank hosts began an unfinished job anew.
- **Cause:** The notes that say where a job is were written once, and a failure was dropped.
- **Fix:** The launcher says so, and tries again every 2 s and at its end (`cluster/pending_notes.cpp`).
- **Not mended:** If the folder is full for the whole run, there is no note.
- **Test:** `launch.elsewhere`.
- **Cost:** None while the folder works.
