# A restart moved back a result that was no backup of a log

- **Found by:** An independent tester of the fix that takes rotations back. 0.3.0 does not have it.
- **How it showed:** With `out.csv` kept and never rotated, `out_0.csv` was renamed to `out_7.csv` and moved back after a kill. The repeated step had its rows twice.
- **Cause:** A backup's shift was known by its name alone.
- **Fix:** It is moved back only if a rotation of that log has followed, or its name is the log's with a suffix.
- **Test:** `output.cuts`.
- **Cost:** After a kill between the shift of `run.1.txt` and the rotation of `run.txt`, the shift is repeated, as in 0.3.0.
- **Since:** Names [no longer decide](rotation-was-guessed.md).
