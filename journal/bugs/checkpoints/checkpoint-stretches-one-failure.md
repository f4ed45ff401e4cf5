# One failure cost a checkpointing node's writes two leases

- **Found by:** an independent test of the core.
- **How it showed:** With one of five nodes paused, a checkpoint outside a job held its own node's writes for 2.6 to 3.1 s.
- **Cause:** The node stayed frozen after the commit, while the news waited for the absent node's lease.
- **Fix:** It thaws at the commit. The same case now takes 1.55 s.
  That still left 2.09 s at a lease of 1.5 s. A write that has waited a lease calls the checkpoint off, and the second flush waited a sixth of a lease and more for the same node
  before it asked the keepers. A flush now asks them as soon as only silent nodes have yet to answer.
- **Test:** `Gathering.ACheckpointOutsideAJobDelays*`, at ten phases of the heartbeat.
- **Cost:** None.
