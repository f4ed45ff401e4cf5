# An archive that was not mounted was taken for an empty one

- **Found by:** An independent tester of archives.
- **How it showed:** Blank hosts began at step 0, and wrote copies under the mount point. It was enough that the first host lacked the mount.
- **Cause:** All missing parents were made, and only the leader's findings counted.
- **Fix:** No parent is made. A note beside the key names the archive's mount point, so an empty mount point is told from a first start. A note of the archive itself was considered, but would have refused a user who removes it to start over. A host that sees a copy objects to the leader.
- **Test:** `archive.going_on.mounts` and `archive.going_on.notes`.
- **Cost:** The archive's parent must exist.
