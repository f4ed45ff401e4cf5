# A parent's sync does not answer for a child on another node

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** An independent test of the core's locks and writes.
- **How it showed:** A forked child attached to another node of the machine, mapped the block and stored. Another process restored, and the parent's sync succeeded.
- **Cause:** Only the child's node has an account of the stores, and the parent does not know which node that is.
- **Still open:** `child-on-another-node`. 0.2.0 promised a sync only for a process's own stores. A child that uses its parent's pointers is on the parent's node, and is covered. So is the child's own sync.
- **Tried, and taken back:** A child that mapped noted its node in memory shared with its forebears, until it detached. After another's restore, a forebear synced once through each noted node, and was fenced if that had restarted.
  Workers exit without a detach, so the notes never ended. An independent test of recent fixes showed that programs which had lost nothing hung or were killed, some with plain `multiprocessing`:
  - A paused node through which a child had only read blocked the parent's writes and restores without bound.
  - Stores that the parent's own restore had given up fenced it at the next restore, since the child's node never heard whose the first was.
  - A parent that had synced and checkpointed its workers' stores was killed after a restart of the cluster and a restore, if it then mapped through another node.
  - After a restore of its own had timed out, the parent skipped the notes for good, and the wrong answer was back.

  A fix needs notes that begin at the first store and end at any sync, checkpoint or own restore, on whichever node. What remains is a count of mappings (`client/offspring`), for [a parent's detach](detach-without-mapping-confirms.md).
- **Rejected:** Syncing through the child's node at every call would make the parent wait for, and fail with, a node that it does not use. Judging by restore numbers alone would fence it for children that only read.
- **Test:** `ChildrenOnAnotherNode.HaveNoUndoneStoreConfirmedByTheirParent`, expected to fail for a sync, a write and a checkpoint. The others of that suite pass, and guard a fix against needless fences.
