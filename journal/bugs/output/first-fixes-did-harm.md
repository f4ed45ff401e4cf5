# Four of the fixes to kept files brought bugs of their own

- **Found by:** An independent tester of the fixes to kept files.
- **How it showed:** A late `fdsm_keep_file` during an overlapped checkpoint cut nothing. Setting a large tail aside filled the disk. A function with a collective call ran in one rank alone before a restore. Python threads got `SystemError` from `tuple(generator)`.
- **Cause:** A live table was compared with the committed step. Every cut was copied. Only ranks with files ran the functions. Python code ran while it held the collector's list, half-built tuples included.
- **Fix:** A record is outdated by the mark that a restore gives it. Output that the same run repeats is set aside only up to 1 MB, and a failed copy is taken back. Every rank runs its functions if any table has a file. The list is filtered within one C call.
- **Test:** `output.cuts`, `test_a_file_that_is_kept_after_*` and `test_a_large_tail_*`; `output.buffers`, `test_all_ranks_*` and `test_the_search_*`.
- **Cost:** A rank with functions and no files reads other ranks' tables before a later restore. It can miss a job's first file if that is kept just then.
