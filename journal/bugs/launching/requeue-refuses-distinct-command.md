# After a requeue, a command that had been given once was refused as a repeat

- **Found by:** A review of the launcher's latest changes against 0.2.0.
- **How it showed:** A script with many `--fresh` runs in one folder was refused from its interrupted run on.
- **Cause:** The job record kept the commands as a set of 31 bits, in which seven commands collide as often as not.
- **Fix:** A control page lists a 30-bit digest of each. The entry for a run is written by the next, from the record, so a run that
  never begins leaves no wrong one.
- **Test:** `launch.changes`, `test_a_requeued_script_resumes_*`.
- **Cost:** A write and a read at each further `--fresh` of a batch job.
