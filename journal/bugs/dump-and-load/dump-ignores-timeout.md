# A dump of a running job ignored `--timeout`

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Three of five nodes hung while it copied, and it waited for ever.
- **Cause:** Pinning the checkpoint and letting it go had no timeout.
- **Fix:** They have that of the command. The waits for another dump and for a first checkpoint have none, while the cluster serves.
- **Test:** `dump.meanwhile`: `test_a_dump_of_a_running_job_keeps_its_timeout`.
- **Cost:** None.
