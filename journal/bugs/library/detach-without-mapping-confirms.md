# A detach with no mapping confirmed stores that were not saved

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** An independent test of the library.
- **How it showed:** A process stored, called `exec`, attached and detached. Its node was killed, and the stores were gone. 0.2.0 did the same.
- **Cause:** In a process with no mapping, a detach asked its node nothing. A parent skipped its forked children's stores in the same way.
- **Fix:** The node tells a handle that its process had mapped the block before an `exec`. A detach then syncs, and also if a child's mapping has not ended with its stores confirmed.
  Other detaches still do not wait for a stalled node.
- **Left open:** A call on another node after the `exec` (`exec-then-another-node`). Nothing in the new program knows the first node.
- **Test:** `tests/client/test_detach.py`.
- **Cost:** Such a detach waits for its node, up to the handle's timeout.
