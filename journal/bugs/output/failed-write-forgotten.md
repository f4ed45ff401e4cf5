# A failed write to a kept file was forgotten

- **Found by:** An independent tester of protected variables and kept files.
- **How it showed:** The disk was full for one checkpoint. Its repeat succeeded, and 161 of 3,000 lines were gone. A disk that filled after the last checkpoint lost 460 of 1,500, with status 0.
- **Cause:** libc and libgfortran drop a buffer that they cannot write, and nothing remembered that. Nothing flushed or synced at the end.
- **Fix:** `KeptPath` remembers a failed `write`, `pwrite`, `writev` or sync, and a `FILE`'s error flag. Checkpoints are refused until a restore. The detach and the exit flush, sync and check.
- **Other options:** `ferror` alone misses C++, zlib and Fortran, which reports nothing when its buffer overflows. The detach runs no function of the program, since their arguments may have been freed.
- **Test:** `output.faults.*`, the fault `full`; `output.buffers`, `test_a_failed_write_*` and `test_a_disk_that_fills_*`.
- **Cost:** A sync of each kept file at the detach and the exit. A program that repeats a failed write by itself must restore too.
