# A checkpoint or restore through another node knew nothing of the process's stores and locks

- **Found by:** an independent test of the library and the bindings.
- **How it showed:** A process outside any job mapped the block through one node, and had a handle on a second. A checkpoint
  on that handle succeeded without a store that another's restore had undone, and was accepted inside a lock section. The
  process's own restore there got it fenced.
- **Cause:** Writes and syncs were sent by way of the node with the process's locks or stores, but these two calls were not.
- **Fix:** They go through the node that has its locks, or else through the mapping's. If locks and mapping are on different
  nodes, the stores are synced first.
  A second test found two faults of that link. It kept the 0.2 s limit that was meant for its welcome, so a checkpoint could time out unasked. And
  it was opened by a remembered path without a look at whose cluster answered, so after a rename a write went to another one.
  Borrowing another handle's link was tried, and taken back: see `checkpoint-on-borrowed-link.md`.
- **Test:** `HandlesOnTwoNodes.WriteToNoOtherCluster*`, `OtherHandle.ConfirmsNoUndoneStoreByACheckpoint`, `OtherHandle.GivesUpTheProcesssStoresByARestore`,
  `HandlesOnTwoNodes.TakeNoCheckpointInsideTheSection`, `HandlesOnTwoNodes.AreNotFencedByTheirOwnRestore`.
  `Handles.ACallThroughTheLocksNodeWaitsOutItsStall` holds a thread between two requests, so that the second meets a stall.
- **Cost:** Such a handle opens a second link at its first checkpoint or restore.
