# A checkpoint or restore got the old answer of another handle's

- **Found by:** an independent test of the library and bindings.
- **How it showed:** A process mapped the block through one node. Its checkpoint on a handle of another node timed out, and it detached that handle.
  The mapping handle's first checkpoint of that step then succeeded without a write that was acknowledged in between, and a restore likewise undid nothing.
  With no fault, checkpoints on both handles at once were refused.
- **Cause:** These calls had been moved to the mapping's own link. A node has room for one of them on each link, and keeps its answer there for a repeat.
- **Fix:** They never borrow a link. The handle opens its own to the node of the process's locks or mapping, and it closes with the handle.
- **Test:** `Handles.OneGetsNoAnswerOfAnothersCheckpointThatTimedOut`, `Handles.TwoTakeCheckpointsAtOnceBesideAMapping`.
- **Cost:** A second link. If the socket of the locks' node is out of reach, as after `setuid`, these calls are refused on a handle of another node.
- **A gap that this opened:** If the mapping's socket is out of reach, the stores are synced and the checkpoint is made on the handle's own node. Another's restore
  could come between the two. The checkpoint now depends on the job record as it was before the sync. It is refused if a restore has come, and tried again
  if only a checkpoint has. `Handles.ACheckpointOutlastsNoStoreWhenTheMappingsSocketIsOutOfReach` shows it.
