# Labelled output was dropped, with status 0

- **Found by:** An independent test of the launcher.
- **How it showed:** `fdsm run --label > file` on a full disk said finished.
- **Cause:** The launcher ignored its failed writes, and the rank only saw a pipe.
- **Fix:** A failed write ends the job with 1 and the cause.
- **Test:** `launch.input`, `test_labelled_output_*`.
- **Cost:** None.
