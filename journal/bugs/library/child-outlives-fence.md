# A child outlived its parent's fencing, and read zero for an earlier store

- **Found by:** an independent test of the library.
- **How it showed:** A process stored 42 and forked. Its node was paused, the store was lost and the parent killed. The
  child then loaded 0, and its result was saved.
- **Cause:** A child attaches at its first use of the block, and checked only that the cluster was the same.
- **Fix:** The node publishes when it started or last lost stores. A child that finds another time than its parent did
  is ended, or told by its own `fdsm_map`.
- **Test:** `Children.EndIfTheirParentsStoresWereLost`, `Children.EndIfTheirNodeHasRestarted`,
  `Children.ThatMapForThemselvesAfterALossAreToldOnce`.
- **Cost:** Such a child ends even if its parent had saved everything, as a process that maps the block does.
