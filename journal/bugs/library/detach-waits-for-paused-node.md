# A detach waited for its paused node beyond its timeout

Status: fixed. The part that was open went with [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** A run of `FailedDetach.*` on a loaded machine, which hung once. 2,000 repeats did not.
- **How it showed:** The test pauses the node just after a store, and resumes it once the detach has timed out. The node was found still paused.
- **Cause:** The detach waited until the node had left the call that it was making on the mapping, or that call could reach the next mapping at this address. A map that timed out waited likewise.
- **Fix:** After 0.1 s the wait moves to the next `fdsm_map`, under that call's timeout. The library sends the node one byte and keeps a copy of the socket.
  The kernel counts the byte until the node has read it or died, even after the link is shut down. Meanwhile the node's call finds no watched mapping, and fails.
- **Test:** `HandlesOfANodeStoppedInAChange.*` stops the node at that system call with `ptrace`, and hangs every time without the fix. `FailedDetach.*` no longer makes a round trip to avoid that point.
- **Cost:** Such a detach leaves one descriptor until the next map, which is refused if the program has closed it.
- **Still open:** `detach-stopped-with-its-node`, from an independent test of that fix. A detach with a timeout of 10 ms gives a paused node 0.2 s to answer, and 0.2 s more to give a link
  for the unsaved stores. The block is still mapped then, so the guard stops the process. Unmapping first would let another thread's sync pass over those stores. No fix was built.
