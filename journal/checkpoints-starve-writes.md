# Checkpoints outside a job starve their node's writes

**Found by** an independent tester of the core.

**How it showed.** While three processes of one node checkpointed in a loop, a write there waited 20 s.

**Cause.** Overlapping checkpoints never thaw the node, and a new one does not let waiting writes go first.

**Fix.** None has been tried. A checkpoint would have to wait until the writes that the last one stalled have been served.

**Test.** `checkpoints-starve-writes`, which is expected to fail.

**Cost.** None.
