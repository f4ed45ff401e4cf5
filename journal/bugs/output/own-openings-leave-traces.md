# The library's own openings refused hosts' logs, and used up descriptors

- **Found by:** A tester of the library.
- **How it showed:** On NFS, hosts that each wrote a file of their own under one prefix were refused. Each HDF5 file that was open at a checkpoint cost a descriptor for good.
- **Cause:** The library reads with `O_APPEND`, which passed for an append. A descriptor that it held for a lock's sake was never closed.
- **Fix:** An opening that only reads is no append. A held descriptor closes at the first checkpoint after the lock has gone. A detach now checks the appends since the last checkpoint too, which were a known issue.
- **Test:** `output.lost_hosts`, `output.in_place`.
- **Cost:** None.
