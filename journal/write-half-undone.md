# A write that a restore had half undone succeeded

- **Found by:** An independent tester of the core.
- **How it showed:** Another process restored during one `fdsm_write` of 32 MB. The write returned `FDSM_OK` after the restore, and its first pages were gone.
- **Cause:** Only a page that was on its way during the restore counted as overtaken. Nothing compared the pages of one call.
- **Fix:** The answer for each page has the number of the last restore, and the call gives `FDSM_UNKNOWN` if two differ. A put already depends on that number.
- **Test:** `RestoreRaces.AWriteOfManyPages*`.
- **Cost:** None.
