# One lost disk write made a read return another page's bytes

**Found by** an independent test of keepers and disks.

**How it showed.** 8 KB of a running node's log were put back to what they held before a write. `fdsm_read` succeeded, with an old
version of a different page.

**Cause.** Segments are recycled with much the same layout. A read checked only the piece's own checksum, which an older piece passes.

**Fix.** The index keeps 32 bits of each piece's checksum, in room that its position did not need. Loads, copies for a reset and
compaction all compare it. A piece that differs is [damage](rot-found-only-at-a-start.md).

**Test.** `ThenCompacted/LostWrite.NeverGivesWhatLayThereBefore`.

**Cost.** None: no more memory, and the same format.
