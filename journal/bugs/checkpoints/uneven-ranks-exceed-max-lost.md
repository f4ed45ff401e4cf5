# Uneven ranks lost more than `--max-lost`

- **Found by:** an independent tester of checkpoints and timeouts.
- **How it showed:** With `--max-lost 4s` and steps of 1.6 s in one rank, a kill undid 4.4 s.
- **Cause:** The step after the fastest rank's is chosen, which is two away for the slowest. The gap left room for one.
- **Fix:** The pacer measures the slowest rank's step, and also ends the gap when two such steps would pass the bound.
- **Test:** `Pacing.AndWhenOnlyOneRanksStepsTakeAlmostHalfOfIt`.
- **Cost:** More checkpoints, where a step takes over a quarter of the bound.
