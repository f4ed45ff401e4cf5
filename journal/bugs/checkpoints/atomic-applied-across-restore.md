# An atomic was seen before another's restore, and applied again after it

- **Found by:** an independent test of the core.
- **How it showed:** A node was paused with an add saved but not answered. Another process read the sum, restored, and read zero. The
  node went on, and the add was applied once more and succeeded.
- **Cause:** The restore dropped the version with the add's receipt, and the node sent it again as after any reset.
- **Fix:** A bundle remembers the shard's last restore when it is first sent. If another has come since, the operations of processes outside the
  job are not sent again. Their results cannot be known, so the call gives `FDSM_UNKNOWN`, with the cause. Fencing the process too was tried first,
  but a second test showed that a job's start then killed busy writers with no fault.
- **Test:** `Unconfirmed.AnAtomicThatWasSeenBeforeTheRestoreIsNotAppliedAgain`.
- **Cost:** A call with no timeout can give `FDSM_UNKNOWN`, as it could already at a job's start.

For a rank's own atomics, see [ranks-atomic-applied-twice.md](../protocol/ranks-atomic-applied-twice.md).
