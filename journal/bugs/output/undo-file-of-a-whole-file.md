# An undo file was applied although no writer had been killed

- **Found by:** An independent tester. Both cases came with [undo files](killed-in-a-write.md).
- **How it showed:** A file's folder was renamed before its close, and the next opening for writing emptied it. Outside a job, with HDF5's locking off and many files open, a second opening rolled back a live file. Both gave status 0.
- **Cause:** The undo file was removed by its old path. The writer's lock went with a descriptor that was closed to save some.
- **Fix:** Its writer finds it by its inode, beside wherever the file now is. Another process's checkpoint has only the path, so a worker's undo file is not used at any other. A mapping holds the lock, and a process mends no file that it is writing.
- **No bug:** A worker's undo file that has moved is set aside with a notice that says how to use it. Nothing shows whether a checkpoint has come since, and the file is then as 0.3.0 would leave it.
- **Test:** `output.torn_writes`, `test_no_undo_file_outlasts_*` and `test_outside_a_job_a_second_opening_*`.
- **Cost:** A look at the undo file before its removal, and one at each of the process's HDF5 files for an opening. The format has changed, and 0.3.0 has none.
