# A load or store that needs two pages starved behind lock holders' writes

- **Found by:** an independent test of [the fix that hides a page while a holder's write is saved](../locks/former-holders-write-lands-late.md).
- **How it showed:** Two holders each wrote a page in a loop, with syncs of 30 ms. A load of 8 bytes across both waited until they stopped.
  So did a store, and so did the load if one of the holders was on another node.
- **Cause:** Such a page shows only for a moment between two saves. `Frames::held` kept the lower page for the waiting instruction, but for at most 20 ms,
  which is less than a save of the higher one.
- **Fix:** For a lease after a node has hidden a page for a save, the hold may last longer, by twice the longest recent wait for a page and at most half a lease.
  So it grows only where pages are slow to come, and a page that never comes costs about two saves. A writable page is kept that long only against writes and atomics,
  so recalls wait no longer than before. The hold comes before a write is judged, so a former holder's write gains nothing by it.
- **Test:** `KnownWaits.HoldersWritesInARowStarveNo*TwoPages` fail without it; the planted bug is `lower-page-leaves-too-soon`. `KnownWaits.LoadOfTwoPagesKeepsTheLower*`
  checks the bound. The simulator's memory now holds the lower page for such an instruction, as the real one does.
  On real processes the slowest load took 0.1, 0.2 and 0.6 s with syncs of 10, 30 and 100 ms, and the slowest store 0.4 s with 30 ms.
- **Cost:** A write to the lower page waits for such an instruction, and so does a checkpoint behind that write. With a load every 37 ms, that page took a third fewer writes than the higher one.
  Nodes without holders' writes or puts are not affected.
