# A lock that nobody got held up the job's checkpoints

- **Found by:** An independent test of the fixes to checkpoints.
- **How it showed:** A rank's `fdsm_lock` on a shard with three keepers down gave `FDSM_UNAVAILABLE`, and the next checkpoint waited for
  that shard.
- **Cause:** A checkpoint waits until no lock table names its ranks, and counted a request that was being taken back.
- **Fix:** A request that has begun no section counts only while the node has a lease on its shard. At worst a restore then reports a death
  where no section was cut.
- **Test:** `SecondShardEnds.ALockThatNobodyGotThereHoldsUpNoCheckpoint`.
- **Cost:** None.
