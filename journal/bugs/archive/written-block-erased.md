# Going on from a copy erased confirmed writes

- **Found by:** An independent tester of archives.
- **How it showed:** An array that was written outside any job was gone after `--continue`.
- **Cause:** The record knows of such writes only once they are in a checkpoint.
- **Fix:** Before a copy replaces a block with no checkpoint, the leader looks for names and for pages with a version. Pages that were only read do not count.
- **Test:** `archive.going_on.loads`.
- **Cost:** One question to each shard before a load, unless the launcher has just formatted the cluster.
