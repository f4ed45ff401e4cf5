# A repeated checkpoint or restore got an outdated answer

- **Found by:** Independent testers of the core and of the library.
- **How it showed:** Outside a job, a checkpoint timed out. The process stored, repeated the call and got `FDSM_OK`, and one crash lost the
  store. A restore that had timed out made the next one, however much later, succeed with an old step and restore nothing.
- **Cause:** The node kept the answer of a call that had been given up, for any later call with the same purpose.
- **Fix:** The library says when a call is no repeat: it is the handle's first, or its thread has written or locked since, through any node.
  A later checkpoint or restore outdates the answer too, and so does a store, once. A repeated checkpoint also saves stores as a sync does.
  A first version had the node outdate it at every change by the process. A second tester showed that another thread's writes then kept the
  call from ever ending, and that writes through another node were missed. What other threads do between the first call and its repeat is
  concurrent with the one call.
- **Test:** `GivenUp.ARepeated*`, `GivenUp.AndGoesBack*`, `GivenUp.WithNone*`, `GivenUp.AnotherThreads*`; `client_given_up`.
- **Cost:** None.
- **Left:** The node cannot tell which thread stores. So stores after a second timeout, and the writes of a thread other than the caller, are saved but may
  not be in the checkpoint. This is the known issue `repeated-checkpoint-lacks-store`. So may a write that the caller posted while another thread's call waited: the
  library compares with the time when that was given up, and should with the time when it began.
