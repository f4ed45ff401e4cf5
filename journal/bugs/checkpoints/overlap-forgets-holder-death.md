# An overlapped checkpoint forgot a lock holder's death

- **Found by:** an independent tester of checkpoints and timeouts.
- **How it showed:** A rank mended a dead holder's section just after `fdsm_checkpoint_start`. A restart undid the mending, and the lock gave
  `FDSM_OK`.
- **Cause:** Lock tables were stamped with the last committed checkpoint, so they were cut at the commit, and the block at the start.
- **Fix:** A lock request carries its sender's interval, and the table takes the latest. A restore keeps every death that its table has.
- **Test:** `Gathering.AMendingAfterAnOverlappedCheckpointsStartIsNotInItsLockTable`.
- **Cost:** Four bytes in a lock request.
