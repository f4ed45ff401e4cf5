# Half a lock's section outlasted the restore of a memory checkpoint

- **Found by:** a review of memory checkpoints.
- **How it showed:** A rank set two words under a lock, and a memory checkpoint followed. During its restore, and after that attempt was lost, a process outside the job took the lock with `FDSM_OK` and found only one of the words set.
- **Cause:** A restore goes back to the synced checkpoint, which frees the locks, and then stores the memory checkpoint's pages over it, node by node. Only a broken or unfinished section called for a synced checkpoint.
- **Fix:** Any lock that a rank takes calls for a synced one. Keeping outsiders' locks waiting instead would need somebody to finish or undo the overlay after a lost attempt.
- **Test:** `MemoryCheckpoints.AnOutsider*`, with the planted bug `memory-follows-a-section`. That replaces `memory-cuts-a-section` and `broken-section-in-memory`, whose rules it includes. `MemoryCheckpoints.NoneCutsASection*` tell the first one's story.
  Seeds that draw locks now take few memory checkpoints, and `ranks-always-rest` was first caught at seed 359. It has a story instead.
- **Cost:** A job whose ranks take a lock between any two checkpoints has only synced ones, as in 0.3.0.
