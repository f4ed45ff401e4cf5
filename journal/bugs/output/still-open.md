# Output that is still not right

- **Found by:** The fixer of kept files, and an independent tester of those fixes.
- **How it showed:** Lines come twice in a log that was rotated before its run failed, in one that a pipeline opens only at its end, and in one whose heading only a function flushes. A kill can spoil a worker's HDF5 file.
- **Cause:** A rotated file may be anywhere. A pipeline's buffers are out of reach. A first restore runs no function. No checkpoint reaches a worker's files.
- **Fix:** None.
- **Other options:** Undoing a rotation [was built and failed](rotated-log.md). So did [a lasting undo file](killed-in-a-write.md) for a worker. Until the job has ended, a pipeline that has yet to open the log looks just like one that never will, beside a log of errors that stays empty. Running the functions before a first restore was built, and cures the heading. But a model whose function saves its own state then had that overwritten, and ended with 18 for 21. One that opens its log after the restore crashed. Only the program knows which functions may run so early, and `fdsm_keep_stream` is how it says so. A function that is given after the restore is out of reach in any case.
- **Test:** `output.known_issues`, each expected to fail.
- **Cost:** None.
