# Checkpoints outside a job starve their node's writes

**Found by** an independent test of the core.

**How it showed.** While three processes of one node checkpointed in a loop, a write there waited 20 s.

**Cause.** Overlapping checkpoints never thaw the node, and a new one does not let waiting writes go first.

**Fix.** Checkpoints that come while the node is frozen wait for its thaw, and then for the stores and writes that were held up, but no longer than half a lease. Then they go together.

**Test.** `Gathering.AWriteGetsItsTurnAmongOverlappingCheckpointsOfItsNode`, `SoDoesAStoreToAPageThatIsElsewhere`.

**Cost.** Such a checkpoint waits for the one before it.
