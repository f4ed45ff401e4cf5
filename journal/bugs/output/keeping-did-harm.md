# Keeping or flushing a file harmed a run with no fault

- **Found by:** An independent tester of protected variables and kept files.
- **How it showed:** A checkpoint dropped the program's `lockf` lock, ate Fortran's input from a pipe, and was refused for a file that had been made read-only. A late `fdsm_keep_file` was refused as a stray store.
- **Cause:** Closing any descriptor of a file ends the process's locks on it. Input units were flushed. Files were always opened for writing. Other ranks' tables were read while they changed.
- **Fix:** A descriptor of a locked file is held and used again. A unit that has read ahead from a pipe is spared. Only a cut opens for writing. Only the records that are wanted are checked, and a torn table is read again.
- **Other options:** Holding a descriptor for every kept file would use them up in a job with a log for each day.
- **Test:** `output.writers`, `test_the_programs_lock_*` and `test_a_file_that_has_been_made_read_only_*`; `output.buffers`, `test_fortran_keeps_*`; `output.cuts`, `test_ranks_keep_new_files_*`.
- **Cost:** One `fcntl` for each kept file and checkpoint. A stray store into another rank's table is reported ten leases later.
