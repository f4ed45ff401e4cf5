# A job's only collective call could wait for ever

- **Found by:** The simulator, seed 6449856; the rest of that case was first written down as a limit.
- **How it showed:** A node passed the only meeting, its word to a partner was lost, and it restarted after its ranks had
  finished.
- **Cause:** The partner had never heard from it in that attempt, so it could not tell that the new start had forgotten anything.
- **Fix:** If an attempt begins with a plain collective call, nodes greet each other first, and one reports its arrival only to
  partners whose start it knows. Checkpoints and restores have several meetings, and need no greeting.
- **Test:** `Barrier.PartnerThatFinishesAndRestartsWithItsOnlyWordLost*` and `Barrier.NodeThatWasNeverHeardFrom*`.
- **Cost:** One more hop in that first call.
