# Checkpoints missed a Fortran stream's open record

- **Found by:** An independent tester. The release has it too.
- **How it showed:** A log with `access='stream'` was written with `advance='no'`. After a kill it lacked all lines from before the checkpoint, with status 0.
- **Cause:** Those lie in the unit's format buffer, which the intrinsic `flush` leaves alone.
- **Fix:** Each formatted stream that can be written also gets the FLUSH statement.
- **Test:** `output.buffers`, `test_a_fortran_streams_open_record_*`.
- **Cost:** One more inquiry for each unit. A static libgfortran must have `_gfortran_st_flush`, which the module names.
