# Rebuilding a damaged log filled its disk

- **Found by:** an independent test of the log's outline. No release has this bug.
- **How it showed:** One node's log was cut short, on a disk of the documented size. Its start ran out of room, and the cluster waited for it for ever.
- **Cause:** The rescue copied all damaged segments before it freed any.
- **Fix:** It frees them six at a time.
- **Test:** `InFolder.RebuildingALogTakesLittleMoreRoomThanItHad`.
- **Cost:** Up to three more syncs for every 6 MB that are rescued.
