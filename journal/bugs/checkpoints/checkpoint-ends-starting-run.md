# Another process's checkpoint ended a run that was starting

- **Found by:** A test of the library, with checkpoints in a loop beside short jobs.
- **How it showed:** With no fault, 9 of 60 jobs ended with "its launchers were gone".
- **Cause:** A run is in the record a moment before its launcher shows that it lives, and can be taken for abandoned. The launcher would take it up
  again, but the checkpoint changed the block's state, which turned abandoned into failed.
- **Fix:** That holds only once the run's job has begun. Until then the launcher goes on, and checks the block as it does anyway.
- **Test:** `Orders.ARunThatWasTakenForAbandoned*`.
- **Cost:** None.
