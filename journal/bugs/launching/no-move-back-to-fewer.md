# A cluster that had moved to more hosts did not move back

- **Found by:** An independent test of the operator's tools.
- **How it showed:** With `--hosts`, five hosts, then eleven, then the first five: the job waited for the other six.
- **Cause:** A host file may lack hosts from `cluster add`, and those that a move had added looked the same.
- **Fix:** The file `moved` says how many nodes there were after the last move. A host file is compared with all of those.
- **Test:** `launch.hosts`, `test_a_cluster_that_moved_to_more_hosts_moves_back`.
- **Cost:** None.
