# A copy forgot that a lock's holder had died

- **Found by:** An independent tester of going on.
- **How it showed:** A holder was killed between two writes. From the folder, the next lock gave `FDSM_HOLDER_DIED`. From the archive it gave `FDSM_OK`, over the same half change.
- **Cause:** Programs' lock pages belong to the checkpoint, and a copy had only the block's pages.
- **Fix:** `ReadPinned` also answers for a lock page, with the locks that a restore would mark. The manifest lists them. The loader takes each and hangs up, before its checkpoint. Scribes only report whether they saw any, since they have their shards' lists at hand and the leader would have to ask every keeper again. One flag for all locks was rejected: a program with no repair would fail at locks that were sound.
- **Test:** `archive.going_on.loads`.
- **Cost:** 4,096 more reads for each copy, which a node answers by itself unless the page was ever used.
