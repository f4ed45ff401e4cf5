# Some failed writes to a kept file went unseen

- **Found by:** An independent tester of clients.
- **How it showed:** On a full disk, a log that `dprintf` wrote lost 10 of 30 lines, with status 0. A short `write` lost one.
- **Cause:** libc writes for `dprintf` by itself. `clearerr`, `rewind` and `freopen` wipe the flag that a checkpoint reads. A short count passed for success.
- **Fix:** Those calls are diverted once a file is kept, as are `sendfile`, `splice`, `copy_file_range` and the program's own syncs, to which the kernel may give its one report. A short write to a kept file is finished.
- **Other options:** Taking each short write for a failure would refuse file systems that make sound ones.
- **Test:** `output.buffers`, `test_no_call_hides_*`.
- **Cost:** One look into /proc for each short write of a process that keeps a file.
