# A report that could not be written had status 0

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `fdsm status --json >/dev/full` succeeded.
- **Cause:** Nothing looked at the output after the command.
- **Fix:** Every command does, at its end.
- **Test:** `launch.cluster`: `test_a_report_that_cannot_be_written_is_a_failure`.
- **Cost:** None.
