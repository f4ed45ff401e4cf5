# The fixes to kept files left four gaps

- **Found by:** An independent tester of the fixes to kept files.
- **How it showed:** With status 0: `BufferedWriter(gzip.open())` lost 10 of 40 lines; a failed `fclose` lost 761 of 3,000; `--fresh` after a stop left a gzip file unreadable; unbuffered Fortran streams that shared a file lost 21 of 40.
- **Cause:** Python's layers were flushed in any order. Only open `FILE`s were asked for errors. Only a cut ended a member. The runtime truncates a formatted stream where it believes its end to be.
- **Fix:** Layers are flushed from the outside in. The library stands in front of `fclose`. A file that is left as it is has its member ended too. The `Appender` takes the unit's `ftruncate`.
- **Test:** `output.buffers`, `test_layers_*` and `test_a_failed_close_*`; `output.cuts`, `test_a_gzip_file_*`; `output.writers`, `test_unbuffered_*`.
- **Cost:** A gzip file that another run has left in the middle of a block is refused.
