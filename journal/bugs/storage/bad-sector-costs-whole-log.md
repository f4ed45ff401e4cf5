# One bad sector cost a stopped node its whole log

**Found by** an independent test of keepers and disks.

**How it showed.** One sector of each of three stopped nodes' logs was overwritten. All three set their logs aside, and no shard served again.

**Cause.** A start could correct one byte, and refused a log with anything worse.

| option | verdict |
| --- | --- |
| Keep the sound pieces | Nothing says which versions the others were. Keepers get the same saves in the same order, so three logs may well have forgotten the same write, and the shard would have to wait anyway |
| Store each entry's key a second time | The keeper would know what it had lost. But a sector also holds records and frame headers, and a shard's record would need a protocol of its own |
| Parity | Chosen. It gives back the very bytes, and the log's format and the protocol stay as they are |

**Fix.** A file beside the log holds four interleaved sums for each segment. A start, or a running store, works out up to four bad or unreadable blocks in a row,
by trying each place against the frames' checksums. The file also has the witness's two numbers. Bytes that still read wrong after they are rewritten mean a fault
in reading, so the log is left alone.

**Tests.** `InFolder.BadSectorsThatAStart*`, `InFolder.ABadSectorInEachSegment*`, `WholePieces.ARunningStore*`, `folders.damage`.

**Cost.** 1.6% more disk, and one buffered write of 16 KiB after each sync. The first start on an older log reads it twice.

Wider damage has [its own entry](wide-damage-costs-whole-log.md).
