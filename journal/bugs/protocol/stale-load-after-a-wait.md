# A rank loaded an earlier step after a wait

- **Found by** an independent test of pages.
- **Showed as** a stale load, or a node that died of SIGBUS, when a prefetch or another thread's load came just before
  `fdsm_wait_at_least`. No fault was needed.
- **Cause.** Finishing a wait ran the exchange amid a batch of page steps. It could give up a copy that was still waiting to be
  installed. The Memory then discarded the page first and installed it second, and kept a copy that nobody would invalidate. It
  took a process that finished unmapping at just that moment, which the simulator's processes never did.
- **Fix.** Copies are given up only between batches. A node stops if it is asked to take away a page that waits to be installed.
  In the simulator, unmapping now ends at any point of a turn, in three seeds of four.
- **Test.** `SlowUnmapping.ACopyIsNotGivenUpBetweenItsStepAndItsInstall`.
- **Cost.** At most one more pass of the engine's loop before a wait returns.
