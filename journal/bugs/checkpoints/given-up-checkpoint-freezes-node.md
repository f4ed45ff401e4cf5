# A checkpoint whose caller had gone kept its node from writing

**Found by** an independent test of the core.

**How it showed.** With three of twelve hosts down, a checkpoint outside a job timed out, and its process detached. Every write on that node then waited, also to healthy pages.

**Cause.** The node carried the checkpoint on to its end, and held back its stores until then, so that all nodes would hear of a commit.

**Fix.** The checkpoint is dropped with its caller. The block is in the state `keeping` before any commit, so the next writer reads the record anyway.

**Test.** `WholeBlock.ACheckpointWhoseCallerHasGoneHoldsUpNobody`.

**Cost.** The next write waits a lease.
