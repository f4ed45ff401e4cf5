# A node forgot unconfirmed stores when their process had no link

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** Independent tests of the core and of recent fixes.
- **How it showed:** After another's restore had undone a store, a sync succeeded: in a process that had called `exec` since, and in a parent that attached after its child's store was saved.
  The other way round, a process whose detach had failed on a stalled node was fenced for a restore that came before its stores.
- **Cause:** The node kept its accounts by handle. One who had no handle at the time of a save got no account, and an account went with the last handle.
- **Fix:** Accounts go by the name of the process that must answer, attached or not. Each forebear has its own, so its sync or its fence closes it for good.
  The node keeps its pidfd of a process that has detached, and until that exits, all names under its pid are one process. The library no longer guesses from restore numbers.
- **Test:** `Unconfirmed.NotAfterAnExec`, `Unconfirmed.NorIfTheStoreWasSavedBeforeThat` and `FailedDetachWithNoNewLink.IsNotFencedByARestoreBeforeItsStores` were expected to fail.
  Also `LateParent.*`, `Unconfirmed.AStrangerThatGetsThePidGoesOn`, and `test_nor_those_*` in `tests/dump/test_whole_loads.py`.
- **Cost:** A descriptor in the node for each living process that has been attached. About 200 bytes for each process that answers for unsynced stores and whose exit the node does not see,
  until a checkpoint takes the stores in; if a restore undoes them first, until the node stops.
- **Still open:** `exec-then-another-node`. Nothing in a process outlasts `exec` to say which other node to ask. Where the node cannot see pids, as from another PID namespace, it cannot tie the two programs together either.
