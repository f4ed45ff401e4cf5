# A job's restore takes a lock from a rank's worker without telling it

- **Found by:** an independent tester of the core.
- **How it showed:** A rank's forked worker was inside a section when the ranks restored. Another rank got the lock, and the worker's next write was accepted.
- **Cause:** A restore frees the locks of every process of the attempt and fences none, as if each had made the call.
- **Still open:** No fix has been tried. Fencing the worker ends the attempt, and its restart would do the same. The restore would have to wait for
  sections of processes that are not in the call, as a checkpoint does.
- **Test:** `restore-frees-workers-lock`.
