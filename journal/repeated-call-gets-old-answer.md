# A repeated checkpoint or restore got an outdated answer

- **Found by:** Independent testers of the core and of the library.
- **How it showed:** Outside a job, a checkpoint timed out. The process stored, repeated the call and got `FDSM_OK`, and one crash lost the
  store. A restore that had timed out made the next one, however much later, succeed with an old step and restore nothing.
- **Cause:** The node kept the answer of a call that had been given up, for any later call with the same purpose.
- **Fix:** A store, write or lock of the process, or a later checkpoint or restore, makes that answer outdated, and the call is then carried
  out anew. A repeated checkpoint also saves stores as a sync does. Dropping every such answer was set aside: a caller with a short timeout,
  which sleeps between tries, would never succeed.
- **Test:** `GivenUp.ARepeated*`, `GivenUp.AndGoesBack*` and `GivenUp.WithNone*`.
- **Cost:** None.
