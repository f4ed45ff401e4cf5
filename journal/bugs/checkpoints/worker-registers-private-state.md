# What a worker kept or protected was in no checkpoint

- **Found by:** an independent tester of protected variables and kept files.
- **How it showed:** A pool's worker kept the rank's log. A restart cut off all 20 checkpointed lines.
- **Cause:** A checkpoint takes only the calling process's registry.
- **Fix:** A rank's process tells its node of each name and file (`Custody`). The node refuses a checkpoint while one belongs only to processes that
  take none. A mark in the rank's table was rejected: a worker that is not forked never touches the block.
- **Test:** `Names.test_what_only_a_worker_has_registered_refuses_the_ranks_checkpoint`.
- **Cost:** One call to the node for each new name or file.
