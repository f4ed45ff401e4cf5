# After a restore had timed out, its process could not sync, write or detach

- **Found by:** Independent tests of the core and of the library.
- **How it showed:** A process outside a job stored, and gave up its restore. On a healthy cluster its next sync never returned, and a
  checkpoint on a second handle held up the whole node.
- **Cause:** Its undone stores were written off only when it took the answer. Until then their fate counted as not yet known.
- **Fix:** They are written off when the restore ends.
- **Test:** `GivenUp.ARestoreThatIsNotRepeatedLeavesItsProcessFreeToSync`.
- **Cost:** None.
