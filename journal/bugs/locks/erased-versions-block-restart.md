# A cluster that had been stopped never served again

**Found by** an independent test of keepers and disks.

**How it showed.** A program rewrote 4 MB of sparse state 1,600 times, between appends. After `cluster down` and `cluster up`,
the logs said "a batch is too large to send" for ever, and nodes grew to 4 GB.

**Cause.** Erasing writes nothing, so a start brings back every dead version in a segment that has any live data. The keeper
listed each twice in one report, which the transport dropped above 64 MiB. Only the record of that very reset would have deleted them.
Shelving them also took quadratic time.

**Fix.**
- A report has only the newest four unconfirmed versions of a page in each generation and span of checkpoints. A reset that has
  the report cannot choose an older one. Their bytes stay until the record comes: a reset that did not hear this keeper may choose one.
- The transport takes frames of up to 3.75 GiB, far above any shard's list.
- The shelf finds a version by bisection, and long runs grow by an eighth.
- Compaction also counts pieces, so a start finds at most about three dead versions for each live one, however small they are.

Nothing stored changes, so a folder that was left in this state opens.

**Tests.** `ShelfAfterAStart.*`, `Compaction.AStartFinds*`, `Transports.AReportOfMillionsOfVersionsArrives`.

**Cost.** A load that mixes many tiny rewrites with lasting pages has its segments copied once more.
