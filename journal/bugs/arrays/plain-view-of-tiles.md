# A finished job that ran again was given a tiled array as a plain one

- **Found by:** an independent test of the library and the bindings.
- **How it showed:** The second run found its result, never restored, and read tiles as if they were rows, with status 0.
- **Cause:** A rank may ask for a plain array ahead of the restore that makes it plain. That was granted to any run of a command
  that had once restored.
- **Fix:** It is granted only while the block is held for a job that did not finish.
- **Test:** `test_a_finished_job_that_runs_again_gets_no_tiles_for_a_plain_array`.
- **Cost:** None.
