# A checkpoint deadlocked with threads that nest two locks

**Found by** an independent test of the fixes to checkpoints.

**How it showed.** The job hung with one rank in `fdsm_lock` and the other in `fdsm_checkpoint`.

**Cause.** The fix of [checkpoint-inside-section.md](checkpoint-inside-section.md). A node that had stopped its stores still took a lock, which a section on another node needed.

**Fix.** Such a node hands the grant back, and asks again when the checkpoint is over.

**Test.** `Gathering.ASectionThatACheckpointWaitsForGetsASecondLock`.

**Cost.** That waiter could lose [its place in the line](checkpoint-reshuffles-lock-queue.md).
