# Threads that waited for a second lock took the slots of reads

- **Found by:** an independent test of the library.
- **How it showed:** A thousand threads each held a lock and waited for a common one, whose holder's `fdsm_read` never
  returned.
- **Cause:** A thread's second lock used the pool of slots that reads use.
- **Fix:** Nested locks have 64 slots of their own, and hold those only for a turn, so the holder can also take a
  further lock.
- **Test:** `Threads.ACrowdThatWaitsForASecondLockLetsItsHolderReadAndLock`.
- **Cost:** Beyond 896 waiters on one handle, a nested lock loses its place in the queue at the end of each turn.
