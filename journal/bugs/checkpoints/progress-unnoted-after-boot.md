# A new memory checkpoint was not noted as progress just after a boot

- **Found by:** A shake of the stories; 41 of 100 then failed.
- **How it showed:** An attempt repeated the restored step and then saved a new one in memory, but its count of restarts without progress stayed.
- **Cause:** Notes are four leases apart, and "none yet" was the time zero. On a clock that had run for less than four leases, that passed for a recent note.
- **Fix:** The first new checkpoint of an attempt is always noted.
- **Test:** `MemoryCheckpoints.OnlyANewStepOrNewBytesAreProgress` under `FDSM_SHAKE=44877067`.
- **Cost:** None.
