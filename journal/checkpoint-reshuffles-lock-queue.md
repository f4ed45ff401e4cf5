# Each checkpoint reshuffled a lock's queue

**Found by** an independent tester of the core.

**How it showed.** Among five workers, a waiter was passed by up to 20 sections.

**Cause.** A request that had been put off was made again with a new time.

**Fix.** It keeps its first time. That cut the longest wait from 3.1 s to 1 s, but a waiter is still passed by up to 18:
when all have been put off, the lock is free, and goes to the node that thaws first. The steward would have to keep their line.

**Test.** `Gathering.ALockThatACheckpointHasPutOff*`.

**Cost.** None.
