# A dead holder's write on its second handle landed in the next section

- **Found by:** An independent test of the core.
- **How it showed:** A process was killed with a lock on one handle and a write under way on another. The next holder read the old value and
  then the new.
- **Cause:** A handle's locks passed on once its own writes had ended. An unlock already waited for those of all the process's handles.
- **Fix:** Both use one rule.
- **Test:** `Kinship.ADeadHoldersLockWaitsForAWriteOnItsOtherHandle`.
- **Cost:** None.
