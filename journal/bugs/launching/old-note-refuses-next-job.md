# After a job that lost a host, the next was refused on an early host

- **Found by:** A review of the launcher's latest changes against 0.2.0.
- **How it showed:** A host that started 30 s before the others ended with "this cluster's job has finished".
- **Cause:** It found the note for the host that had missed the end, and took itself for that host.
- **Fix:** With `--fresh` or `--resume` the command may mean the next run, so the launcher says what the note says, and waits on.
- **Test:** `launch.elsewhere`, `test_the_next_job_waits_*`.
- **Cost:** A host that returns too late with one of those options waits until it gives up, as in 0.2.0.
