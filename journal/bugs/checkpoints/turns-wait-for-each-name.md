# Ranks that protected in turns lost 10 s for each turn at a restart

- **Found by:** an independent tester.
- **How it showed:** Two ranks set up four shared fields in turns, with barriers between. A restart took 40 s, and none on the release.
- **Cause:** The first [waited for its namesake](late-protection-undoes-put.md), which waited for it in a barrier.
- **Fix:** A rank that still has values to claim marks them in its table for the length of a barrier, reduction or broadcast, with that call's
  parity. A waiter that sees the mark of its own next call goes ahead at once. The order of the first run was rejected as a guide: a cold start may
  take turns to read its input where a restart does not. Turns that are taken in MPI look like a slow rank, and stay as `unseen-turns-wait`. So do
  those of a handle with a timeout, which would not end the store of a mark.
- **Test:** `Neighbours.test_ranks_that_take_turns_between_collective_calls_do_not_wait`.
- **Cost:** Two writes of the table in each such call while a saved name is unclaimed, for at most 64 calls and four for each rank since the last claim.
- **Since then:** [No rank waits](../../one-value-for-each-name.md), and that test is gone.
