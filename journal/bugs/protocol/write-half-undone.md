# A write that a restore had half undone succeeded

- **Found by:** An independent test of the core.
- **How it showed:** Another process restored during one `fdsm_write` of 32 MB. The write returned `FDSM_OK` after the restore, and its first pages were gone.
- **Cause:** Only a page that was on its way during the restore counted as overtaken. Nothing compared the pages of one call.
- **Fix:** The answer for each page has the number of the last restore, and the call gives `FDSM_UNKNOWN` if two differ.
  A put had the same bug, which a test of this change found: it was refused after the restore, and went on with the cells that it had yet to write. It now ends there.
- **Test:** `RestoreRaces.AWriteOfManyPages*` and `NorDoesSuchAPut`.
- **Cost:** A first restore, which undoes nothing, ends such a call too.
