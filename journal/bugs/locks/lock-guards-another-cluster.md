# A lost lock does not fence a process on another cluster

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** A reading of [the fix for syncs on two clusters](../library/other-cluster-confirms-unsaved.md).
- **How it shows:** A process holds a lock on one cluster and has a handle on a second. After the lock has passed on, its writes to the second still succeed.
- **Cause:** Only the handles of the lock's cluster are fenced. Within one cluster a holder's writes go through the lock's node, which is what keeps them out of the next section.
- **Why it is open:** The second cluster knows nothing of the lock. The library could fence that handle once it learns of the loss, but a write that is on its way,
  or a process that is paused just before one, would still land in the next section. No fix was built.
- **Test:** `lock-guards-another-cluster`.
