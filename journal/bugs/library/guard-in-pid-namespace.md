# The pause guard was absent in a PID namespace

- **Found by:** an independent test of the library.
- **How it showed:** Under `unshare -pf`, a program loaded a value that had been overwritten seconds before.
- **Cause:** `/proc` named threads by the outer namespace's ids. No timer could be made for those, and they were taken
  for threads that had exited.
- **Fix:** The ids are translated by `NSpid`. A list that lacks the guard's own thread counts as no list, and the guard
  then fails safe.
- **Test:** `Threads.ThoseInAPidNamespaceWithTheHostsProcAreParked`.
- **Cost:** None elsewhere.
