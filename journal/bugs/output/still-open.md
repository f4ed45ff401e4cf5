# Output that is still not right

- **Found by:** The fixer of kept files, and an independent tester of those fixes.
- **How it showed:** A rotated log, a log that a pipeline writes, and a heading that only a function flushes repeat lines. A kill inside an HDF5 write leaves the file unreadable. A job is refused after two others have added to its log.
- **Cause:** A rotated file may be anywhere, or compressed. A pipeline's buffers are out of reach. A first restore runs no function. HDF5 writes its metadata in no safe order. A note remembers one other job.
- **Fix:** None. No fix was built for these.
- **Other options:** Running functions before a first restore would break programs whose function uses a file that they open afterwards. A copy of each HDF5 file at each checkpoint would cost its whole size each time.
- **Test:** `output.known_issues`, each expected to fail.
- **Cost:** None.
