# Under a lock, a write on another node's handle never returned

- **Found by:** an independent test of the library and bindings.
- **How it showed:** A process locked through one node and wrote through another. With no free descriptor, or after the
  cluster's folder was renamed, the write hung with the lock held. After `setuid` it was refused.
- **Cause:** The write must go through the lock's node, and the handle tried for ever to open a link to it.
- **Fix:** If that fails, a change borrows the link of the handle that has the lock. A further lock cannot, since it would pass on
  with the wrong handle. It is refused with the cause, once that node has shown that it is still there.
- **Test:** `HandlesOnTwoNodes.StillChangeThroughTheLocksNodeWhenItsSocketIsOutOfReach`, `Handles.OneThatHasLentItsLink*`.
- **Cost:** Detaching a handle waits, up to its timeout, for the changes that have borrowed its link. That is why they do not always borrow.
