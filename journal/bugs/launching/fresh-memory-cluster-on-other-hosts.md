# `--fresh` did not reopen a memory cluster whose hosts had changed

- **Found by:** An independent test of the operator's tools.
- **How it showed:** In an allocation with one more host, the cluster never served unless that host's launcher came last. With the first host forgotten, the others waited for it.
- **Cause:** The new formatting kept the old founders. An added host took no part: it started its node under the old id, and the founders took that for a running cluster and
  joined it, all blank. Forgotten founders stayed the first keepers, and the first host the collector.
- **Fix:** Forgotten nodes and unlisted retired ones are dropped, and all the others become working founders, under a plan of their own. That needs every
  one to be listed, since another would go on under its old number. Otherwise the old founders are kept, as before.
- **Test:** `launch.moves`, `test_a_fresh_memory_cluster_*`.
- **Cost:** Nodes after a forgotten one get lower numbers, and a retired host that is listed works again. The formatting waits for added hosts that are listed, as it does for founders.
