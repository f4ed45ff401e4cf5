# Status 0 for a job whose record never said finished

- **Found by:** An independent test of the launcher.
- **How it showed:** Three nodes stalled after the last save. `run` said finished, and the same command later rolled the job back
  and ran it again.
- **Cause:** The deadline for putting a failure in the record also applied to a success.
- **Fix:** A success waits for the record until `--give-up-after`, and takes its status from it.
- **Test:** `launch.endings`, `test_a_success_*`.
- **Cost:** None.
