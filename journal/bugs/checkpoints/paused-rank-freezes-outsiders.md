# A paused rank held up processes outside its job

- **Found by:** an independent tester of the core.
- **How it showed:** A rank with a protected variable was paused in a checkpoint. An outsider's lock or write on another rank's node waited for the
  whole pause.
- **Cause:** The job's nodes stayed frozen until every rank had checked its copies.
- **Fix:** After half a lease they call the cut off and thaw. Once the rank is back they cut and ask again, with twice the patience.
- **Test:** `LateRank.HoldsNoOutsiderUpWhileItsCopiesAreChecked`.
- **Cost:** A check that takes over half a lease is repeated, with its cut.
