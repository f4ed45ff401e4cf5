# A checkpoint could be committed long after others had gone on

**Found by** the project's own review.

**How it showed.** A checkpoint timed out while its node was paused. Another was taken, the node woke, and the record went back to the first one's step. A load that was paused just before its checkpoint gave its step to the work of a job that had erased the block.

**Cause.** The commit checked only the block's state.

**Fix.** A checkpoint that nobody waits for, and any of a load's, is dropped once an attempt, a checkpoint or a restore has come since it began.

**Test.** `LateLoad.ACheckpointThatHasTimedOut*`, `LateLoad.ItsCheckpointIsRefused*`.

**Cost.** None.
