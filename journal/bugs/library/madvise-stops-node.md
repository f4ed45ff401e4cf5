# One process's raw `madvise` stops its whole node (open)

- **Found by:** the project's own review of ways round the mapping ([escapes.md](../../escapes.md)).
- **How it showed:** After a raw `MADV_REMOVE` on a page of the block, the node and all its programs end. Nothing saved is lost.
- **Cause:** The call empties the node's only copy of the page. The node hears afterwards, and is told neither the pages nor the process.
- **Fix:** None was made. The call cannot be refused: a seal would stop the node's own holes too. The node could find the holes with `SEEK_HOLE` and give up those
  shards unsaved, but the protocol has no release with saves and debts outstanding, and an error there would give wrong bytes where today's stop is safe.
  A node that touched the hole before the alarm would still die.
- **Tried,** on a memory file of 1 GB, to have the kernel refuse the call:

  | way | result |
  | --- | --- |
  | `mlock2` with `MLOCK_ONFAULT` | Refuses it, and the node can still punch. But an ordinary user may not lock that much, and the library's own `MADV_DONTNEED` is refused too |
  | `F_SEAL_FUTURE_WRITE` | Refuses it, and the node's punches too |
  | A seccomp filter | An ordinary user may set none without `no_new_privs`, which would break every setuid program that the process starts |

- **Test:** `Escapes.AProcessThatEmptiesAPageHarmsNoOtherOnItsNode`, which is expected to fail.
- **Cost:** None.
