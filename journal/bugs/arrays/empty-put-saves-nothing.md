# A put of an empty box did not save earlier stores

- **Found by:** An independent test of the library.
- **How it showed:** A process stored, and put a box with no cells. Its node was killed, and the store was gone. A write of no bytes saves it. 0.2.0 did the same.
- **Cause:** The put returned before any write reached the node.
- **Fix:** It syncs.
- **Test:** `RestoreRacesAfterACall.APutOfNothingHasConfirmedIt`.
- **Cost:** Such a put waits for the stores, as any other does.
