# A process that had stored nothing since its own restore was fenced by another's

- **Found by:** An independent test of the fixes to checkpoints.
- **How it showed:** It had only prefetched a page for writing.
- **Cause:** A writable page counts as stored to while its process may be storing. A sync ended that state, and the process's own restore
  did not.
- **Fix:** It does.
- **Test:** `GivenUp.AProcessThatHasStoredNothingSince*`.
- **Cost:** None.
