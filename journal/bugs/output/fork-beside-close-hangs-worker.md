# A worker that was forked during a close hung

- **Found by:** An independent tester. It came with [undo files](killed-in-a-write.md).
- **How it showed:** A thread was closing a NetCDF file as another forked. The worker never returned from its first `nc_create`.
- **Cause:** It took the closed file's slot, whose mutex the thread held for its sync.
- **Fix:** A child gives up each slot that is locked at the fork.
- **Test:** `output.torn_writes`, `test_a_worker_that_is_forked_*`.
- **Cost:** A look at each slot for each fork.
