# A cluster did not move to some of its own hosts

- **Found by:** An independent test of the launcher.
- **How it showed:** With `--hosts` naming two of its five hosts, a stopped cluster in a shared folder waited for the other three.
- **Cause:** Only `--slurm` took a missing host for a move, since a host file need not list added hosts.
- **Fix:** A missing founder that is not retired is a move too.
- **Test:** `launch.founding`, `test_a_stopped_cluster_moves_*`.
- **Cost:** None.
