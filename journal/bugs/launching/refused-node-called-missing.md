# `fdsm status` called a running node missing while host lists differed

- **Found by:** An independent test of changes of hosts.
- **How it showed:** A node that was refused, because one host listed another address for it, showed as `missing`. Nothing said which host had the other list.
- **Cause:** `status` knew only what its own node had heard from its peers.
- **Fix:** It asks the nodes themselves for their lists' digests, names those that differ, and calls a node that answers `unheard`.
- **Test:** `Lists` in `tests/launch/test_cluster.py`.
- **Cost:** Four more bytes in a node's report.
