# A file that stayed mapped was not seen as an input

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** A job that read its input through `mmap` resumed after that had changed, and ended with status 0 and other
  bits.
- **Cause:** The watch relied on `IN_CLOSE_NOWRITE`, which comes only when the mapping goes.
- **Fix:** At the end of the start, files that were opened but neither read nor written are looked for in `/proc/*/maps`. Counting
  every file that is opened would have made a log that is not yet written an input.
- **Test:** `launch.changes`: `test_so_is_one_that_stays_mapped_but_not_one_that_is_only_open`.
- **Cost:** If there is such a file, the mappings of the user's processes are read once in each attempt, while the ranks run.
