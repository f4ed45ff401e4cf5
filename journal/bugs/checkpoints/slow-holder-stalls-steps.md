# Every step waited for a slow holder

**Found by** a tester of checkpoints.

**How it showed.** A spare host's link dropped to 20 Mbit/s. Under `every-step` each step then took 5.3 s in place of 0.4.

**Cause.** The next checkpoint waited with no bound for both copies, and only a silent holder was replaced.

**Fix.** A holder that takes over twice as long as the other, and a quarter of a lease, is replaced, and shunned for a time that doubles. The ranks wait once for each portion: a lease under `every-step`, and an eighth of one otherwise. Then steps go without a checkpoint until it has arrived, and synced ones come as often as with none in memory.
Never waiting was weighed. Under `every-step` a quick job would then skip most steps with no fault at all.

**Test.** `MemoryCheckpoints.ASlowHolderIsReplaced` and `TheRanksGoOnWhileEveryHolderIsSlow`.

**Cost.** Under `every-step`, a job whose copies take a lease longer than its steps no longer has a checkpoint at each.
