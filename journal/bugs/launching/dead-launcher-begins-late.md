# A dead launcher's run could refuse a checkpoint after no job had been found

- **Found by:** The simulator, as in seed 3008753.
- **How it showed:** A process outside any job found none running, and its checkpoint or restore was then refused because of one.
- **Cause:** A launcher had died with its change of the job record on the way. The simulator's launcher begins an attempt with one change.
  A real one first opens a run, which touches nothing, and begins the job with a second that fails once anyone has found the run abandoned. So
  only the opening can come late, and no rank or erasure follows it.
- **Fix:** A refused call looks again. If a run has opened since and has no launcher, it closes that and is made again.
- **Test:** `Presence.ARunThatBeginsAfter*` and `Presence.NoJobBeginsOnce*`.
- **Cost:** One more read of the record after a refusal.
