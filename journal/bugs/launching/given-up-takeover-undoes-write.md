# A job that failed before its restore, and was given up, undid another process's write

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A stopped job was rebuilt and given `--resume`, and failed before its `fdsm_restore`. `dump --restore` gave it up,
  and another process wrote. The same command, with no option, then resumed and undid that write, with status 0.
- **Cause:** A changed program is not known to restore, and only a job known to restore had others' writes noted once it was given up.
- **Fix:** The record says that the job took over a checkpoint with `--resume`. Writes are noted for such a job too.
  0.2.0 noted no such writes, so one made before an upgrade cannot be known.
- **Test:** `test_nor_does_a_command_that_took_it_over_and_failed_before_its_restore`.
- **Cost:** One spare byte of the job record. Such a job needs `--resume` after others' writes even if it never restores.
