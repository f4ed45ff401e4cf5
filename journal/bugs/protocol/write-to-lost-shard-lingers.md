# A write that was under way when its shard was lost never ended

- **Found by:** An independent test of the core.
- **How it showed:** The call failed with the cause, but its process could not unlock, its locks did not pass on after its exit, and `fdsm
  dump --salvage --restore` hung.
- **Cause:** The node kept the write for sending again. Unlocks and flushes wait for such writes.
- **Fix:** It is given up with the shard. Should the shard come back, its reset settles the page before anyone reads it.
- **Test:** `SecondShardEnds.AWriteThatWasUnderWayHoldsUpNoUnlock` and `NorARestore`.
- **Cost:** None.
