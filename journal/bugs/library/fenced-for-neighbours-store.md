# A process is fenced after a restore for a neighbour's store

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

**Found by** the project's own review of [sync-after-restore.md](sync-after-restore.md).

**How it showed.** Since its last sync and the last checkpoint, a process has asked to store, but has changed nothing. It loads a page that a neighbour has stored to. After another's restore, its sync fences it.

**Cause.** The node hears only of a process's first store. From then on, any page that is writable on the node is mapped writable for it too, even by a load, so it may have made any store to a page that it has used.

**Fix.** None was made. It would take write access granted to each process page by page, and so a fault for each page that it stores to. Guessing instead could confirm an undone store.

**Test.** `Unconfirmed.AProcessThatHasLostNothing*`, which is expected to fail.

**Cost.** None.
