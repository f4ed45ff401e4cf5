# One broken lock was counted several times

- **Found by:** The simulator, in 8 of 478,000 seeds, such as 1048275.
- **How it showed:** `locks_broken` was higher than the restores of a calm run could explain.
- **Cause:** A waiter that has given up hands a dead holder's lock back, so that the next is told. Each such grant was counted.
- **Fix:** The node that tells a process of the death counts it, in place of the steward. A flag in the steward's table was tried first, but a reset forgets it.
  In seeds 1032594 and 1216678 the check was wrong: it charged a death to a restore that had only begun, and then found none left for that restore's own. It still allows one for each restore.
- **Test:** `Locks.ADeathIsCountedOnce*`.
- **Cost:** None.
