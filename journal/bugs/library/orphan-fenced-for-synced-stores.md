# A rank's orphan was fenced for stores that the rank had synced

**Found by** the author of [the fix that caused it](child-outside-job-confirms.md).

**How it showed.** A rank stored, synced and died. After the next restore, its child outside the job was fenced.

**Cause.** The node does not see a rank's every store, so it could not tell that none had followed the sync.

**Fix.** From the start of its sync, a rank gets no writable page until it faults, as processes outside a job do. A sync that ends with no such fault leaves nothing to inherit.

**Test.** `client_orphans`.

**Cost.** At most one more fault after each sync of a rank, as when it opens a tile.
