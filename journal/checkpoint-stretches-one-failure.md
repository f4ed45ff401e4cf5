# One failure cost a checkpointing node's writes two leases

- **Found by:** an independent tester of the core.
- **How it showed:** With one of five nodes paused, a checkpoint outside a job held its own node's writes for 2.6 to 3.1 s.
- **Cause:** The node stayed frozen after the commit, while the news waited for the absent node's lease.
- **Fix:** It thaws at the commit. The same case now takes 1.55 s.
- **Still open:** With the simulator's lease of 1.5 s it takes 2.09 s, which is over the bound.
- **Test:** `Gathering.ACheckpointOutsideAJobDelays*`, whose remainder is `checkpoint-stretches-one-failure`.
- **Cost:** None.
