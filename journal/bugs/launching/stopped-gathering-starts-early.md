# After a run was stopped while it gathered, the next did not wait for all hosts

- **Found by:** An independent test's script, which failed one time in four.
- **How it showed:** The job started on the first three or four hosts, and then restarted or failed as the others came.
- **Cause:** The stopped run stayed open for the host that had never come. The next launchers joined it, with their hosts struck from its list or counted as arrived.
- **Fix:** A launcher that finds itself struck off or counted in a run that still gathers closes it and begins the next, at one stroke. Launchers that live follow.
- **Test:** `launch.company`, `test_a_run_waits_for_all_hosts_*`.
- **Cost:** A host that returns during the gathering starts the wait for late hosts again.
