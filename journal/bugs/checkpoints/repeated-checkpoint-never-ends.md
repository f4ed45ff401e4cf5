# A checkpoint that was repeated after short timeouts never ended while a node was down

**Found by** an independent test of the fixes to checkpoints.

**How it showed.** With a timeout of 100 ms, 193 calls in 20 s all failed.

**Cause.** The new flush of all nodes came before the point from which a checkpoint goes on without its caller, so each timeout threw it away.

**Fix.** That point is now before the flush.

**Test.** `Gathering.ACheckpointOutsideAJobThatIsRepeated*`.

**Cost.** None.
