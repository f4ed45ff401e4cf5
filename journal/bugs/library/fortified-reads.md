# Fortified reads into the block failed

- **Found by:** an independent test of the library.
- **How it showed:** With `_FORTIFY_SOURCE`, an ordinary user's `read` gave `EFAULT`, and `fread` looked like the end of
  the file.
- **Cause:** The compiler calls `__read_chk` and its kin, which the library did not stand in front of.
- **Fix:** It serves all seven, with libc's check of the size.
- **Test:** `FileCalls.FortifiedReadsWorkOnAbsentPagesAndStillCatchOverflows`.
- **Cost:** None.
