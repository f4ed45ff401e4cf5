# A thread's last NetCDF definitions were never flushed

- **Found by:** An independent tester of clients and their output.
- **How it showed:** A writer thread defined a variable and ended. After a checkpoint and a kill, the file lacked it.
- **Cause:** A file was skipped for as long as another thread had last defined something in it.
- **Fix:** The flush waits until that thread has gone on, has ended or has slept for a second, and never skips. The sync before each `nc_redef` is gone.
- **Test:** `output.formats`, `test_the_definitions_*`.
- **Cost:** A second for a checkpoint beside an idle thread whose last call was a definition. If that thread then sets the chunks, NetCDF refuses.
