# A sync after a failed detach confirmed the mapping's unsaved stores

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** An independent test of the core's locks and writes.
- **How it showed:** A mapping's detach timed out. A sync or an unlock on a handle on another node succeeded at once, the first node was killed, and up to 1,968 of 2,048 stores were gone. A restore in between went unnoticed too.
- **Cause:** The library forgot the mapping's node whatever the save gave, and that node dropped its account of the stores with the process's last link.
- **Fix:** A failed detach leaves a `LeftStores`, with a new link to that node, which inherits the account. The next confirming call on any handle of the cluster, also a later one, syncs through it. If the node has died or lost stores, or a restore has undone them, the handles are fenced, once. If the node was too stalled to give a link, one is opened at that call, and any restore since the block was mapped counts as a loss.
- **Rejected:** Fencing the other handles at once refuses a program that has lost nothing, and misses later handles. Keeping the old link would keep its locks.
- **Test:** `Handles/FailedDetach.*`. Eight of the twelve fail without the fix; the other four show that nothing is refused without a loss.
- **Cost:** A failed detach takes up to 0.6 s longer if its node is stalled. The next confirming call waits for all stores of that node. If the node dies before that call, the process is fenced even if the stores were saved.

## It fenced processes that had lost nothing

- **Found by:** An independent test of recent fixes.
- **How it showed:** A program mapped, restored, stored and synced, and its detach timed out on a stalled node. Its next sync killed it. After `setuid`, a second handle on the same node was fenced.
- **Cause:** With no new link, the process's own restore counted as a loss, and so did a socket that it could not open.
- **Fix:** Each restore of its own excuses one more restore number. Taking the last number could excuse another's restore that is under way. A handle on the mapping's node saves through its own link.
- **Test:** `FailedDetach.IsMadeGoodAfterARestoreOfItsOwn`, `FailedDetach.TellsALaterRestoreFromItsOwn` and `FailedDetachWithNoNewLink.*`.
- **Cost:** None.
- **Open:** `failed-detach-fences-without-loss`. A sync through another node fences when the first one's socket cannot be opened, since nothing can be learnt of the stores.
  Counting restores in the library is gone: [the node's account outlasts the link](accounts-ended-with-links.md).
