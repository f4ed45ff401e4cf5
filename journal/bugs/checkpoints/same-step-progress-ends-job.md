# New bytes under the restored step's number passed for no progress

- **Found by:** A tester of the one test of progress, which had brought it in.
- **How it showed:** A job with a protected variable changed the block, saved it once under the same step, and lost a rank, in each attempt. It was ended for reaching no new checkpoint.
- **Cause:** Pages that putting the variables back has stamped do not count as progress, and all dirty pages were taken for those. But the reload after a restore opens the ranks' own pages for stores, which makes them dirty too.
- **Fix:** Only pages that look changed at that moment are left out.
- **Test:** `launch.stalls`: `test_so_is_one_checkpoint_of_new_bytes_beside_a_variable`.
- **Cost:** A restore from a synced checkpoint, in a job with private state, reads once the pages that have been reloaded by then. That was not timed.
