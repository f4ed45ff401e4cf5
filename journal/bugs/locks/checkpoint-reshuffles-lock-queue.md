# Each checkpoint reshuffled a lock's queue

**Found by** an independent test of the core.

**How it showed.** Among five workers, a waiter was passed by up to 20 sections.

**Cause.** A request that had been put off was made again with a new time.

**Fix.** It keeps its first time. That cut the longest wait from 3.1 s to 1 s, but a waiter was still passed by up to 18:
when all had been put off, the lock was free, and went to the node that thawed first.

So a rank's waiter is now *parked*: the steward keeps its place, and other ranks' new sections wait behind it. Nested locks and processes outside the job pass it,
since the checkpoint may be waiting for those. The checkpoint also waits until the ranks' unlocks and parkings are saved, so its tables name no rank.

**Test.** `Gathering.ALockThatACheckpointHasPutOff*`, `SoItDoesIfTheLockIsFree*`.

**Cost.** A byte in each lock request, and a round trip to the steward for each waiter at a checkpoint.
