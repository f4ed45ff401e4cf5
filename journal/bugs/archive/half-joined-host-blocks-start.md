# A host with only a lost cluster's description held up the next allocation

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** A new host had taken `cluster.toml`, and had no node's folder yet. The cluster was then formed anew from the archive without it. When it came back, it did not join, and the allocation gave up. Its name was in `--dir`.
- **Cause:** The note of the job's last cluster is found by the folder's path without the host's name. That name was known only from a node's folder.
- **Fix:** Without one, the description gives it.
- **Test:** `archive.going_on.allocations`, which failed before.
- **Cost:** None.
