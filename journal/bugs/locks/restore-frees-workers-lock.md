# A job's restore takes a lock from a rank's worker without telling it

- **Found by:** an independent test of the core.
- **How it showed:** A rank's forked worker was inside a section when the ranks restored. Another rank got the lock, and the worker's next write was accepted.
- **Cause:** A restore frees the locks of every process of the attempt and fences none, as if each had made the call.
- **Fix:** A restore now begins as a checkpoint does. It puts new sections off, and waits for those of the ranks' processes that have not made the call.
  Fencing the worker was weighed and dropped: it ends the attempt, and the restart would do the same.
- **Test:** `Gathering.ARestoreWaitsForTheSectionOfARanksWorker`.
- **Cost:** Three more meetings and one more change of the record in each restore. A worker that keeps a lock until the restore has returned hangs it.
