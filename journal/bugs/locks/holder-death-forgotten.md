# After an accepted loss, a dead holder's lock looked free

**Found by** an independent test of clients' histories.

**How it showed.** A rank held a lock and had made one of two writes when the machine stopped. After `--accept-loss`, the next holder got `FDSM_OK`.

**Cause.** While a job lent, a lock table that had been saved empty was not saved again. Only a restore made up for that.

**Fix.** Every table is saved before it is answered. The shortcut is gone.

**Test.** `Lending.NextHolderAfterAnAcceptedLoss*`.

**Cost.** With `--lending`, taking and freeing a lock each wait for a save, as in any other job.
