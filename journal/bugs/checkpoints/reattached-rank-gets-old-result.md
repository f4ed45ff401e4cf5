# A rank that attached again was given an earlier call's result

- **Found by:** An independent test of the library.
- **How it showed:** A rank ran two programs in turn, and its node was killed in between. The second program's reduction returned
  the first one's sum, or waited for ever.
- **Cause:** The restarted node counted meetings from one again, and its partner took that for a late copy. Nothing ended a rank
  that was not attached.
- **Fix:** A word from another start of a partner in the same attempt ends the attempt. The launcher also kills a node's ranks as
  soon as the node dies.
- **Test:** `Barrier.RankThatComesBack*`, and `launch.restarts`, `test_a_rank_that_is_between_*`.
- **Cost:** None.
