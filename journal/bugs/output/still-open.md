# Output that is still not right

- **Found by:** The fixer of kept files, and an independent tester of those fixes.
- **How it showed:** Lines come twice in a log that was rotated before its run failed, in one that a pipeline opens only at its end, and in one whose heading only a function flushes. A kill can spoil a worker's HDF5 file.
- **Cause:** A rotated file may be anywhere. A pipeline's buffers are out of reach. A first restore runs no function. No checkpoint reaches a worker's files.
- **Fix:** [Rotations](own-rotation-repeats-steps.md) and [workers' files](undone-past-checkpoint.md) have since had one. The other two can have none, as two pairs of runs show. A pipeline that picks its file only once the job has ended makes the same calls whether it picks the kept log or another, and only the first may be refused. A model that buffers a heading before its restore makes the same calls, and writes the same bytes, as one that buffers a line for each start just after it. Both gave `heading,12heading,3456`, which is right for the second.
- **Other options:** Undoing a rotation [was built and failed](rotated-log.md). So did [a lasting undo file](killed-in-a-write.md) for a worker. Until the job has ended, a pipeline that has yet to open the log looks just like one that never will, beside a log of errors that stays empty. Running the functions before a first restore was built, and cures the heading. But a model whose function saves its own state then had that overwritten, and ended with 18 for 21. One that opens its log after the restore crashed. Only the program knows which functions may run so early, and `fdsm_keep_stream` is how it says so. A function that is given after the restore is out of reach in any case.
- **Test:** `output.known_issues`, each expected to fail.
- **Cost:** None.
