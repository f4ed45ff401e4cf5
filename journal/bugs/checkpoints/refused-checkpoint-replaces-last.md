# A refused checkpoint had replaced the last good one

- **Found by:** the developers. A tester of protected variables showed it.
- **How it showed:** Outside a job that restores, a stray write to a variable's copy made the checkpoint `FDSM_INVALID`, and the next restore too.
- **Cause:** Others can write until the block is closed for the commit, so the copies were checked after the commit.
- **Fix:** `Procedure::commit` has them checked between its flush and the commit, each time that it closes the block, and reopens the block if they
  are flawed.
- **Test:** `Alone.test_a_refused_checkpoint_has_not_replaced_the_last_one`, and the outsider's test in `InAJob`.
- **Cost:** Others' writes wait during the check. Such a checkpoint is not committed unless its caller comes back after a timeout.
