# A process that restores in a loop starves other nodes' calls

- **Found by:** an independent tester of the keepers.
- **How it showed:** Outside a job, one process restored with pauses of 50 to 180 ms. A read or an atomic on another node waited through all of those,
  for 15 s.
- **Cause:** Probably that the other node hears that the block is open only after the next restore has closed it. That is not proven.
- **Fix:** None was tried.
- **Test:** `CompetingRestores.ARowOfThemLetsAnotherNodesReadIn`, which is expected to fail.
- **Cost:** None.
