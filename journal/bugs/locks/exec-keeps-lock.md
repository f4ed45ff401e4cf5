# A lock stayed held after `exec`

- **Found by:** an independent test of the library.
- **How it showed:** A process with a forked helper took a lock and called `exec`. Nobody else got the lock.
- **Cause:** The helper kept the socket open, so the node heard nothing.
- **Fix:** A child of fork closes its parent's sockets to the node.
- **Test:** `Descriptors.AChildThatOutlivesAnExecDoesNotKeepItsParentsLock`.
- **Cost:** None.
