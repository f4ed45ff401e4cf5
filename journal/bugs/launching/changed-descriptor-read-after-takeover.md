# A changed descriptor was read after a late takeover

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A job resumed with other bytes on `3<file`, restarted once, made a checkpoint and lost rank 0's host. It then read the new file, and ended
  with status 0 and a mixture of both.
- **Cause:** A host that took over heeded the mark on a descriptor that differed only until the next checkpoint, although that shows just that nobody has read it yet.
  Nothing was marked at all if another descriptor, which the job had read, differed too.
- **Fix:** The marks are always made, and always heeded.
- **Test:** `launch.input`: `test_nor_after_a_restart_and_more_checkpoints_or_beside_another_change`.
- **Cost:** None.
