# A finished job's copy was loaded as an unfinished one's

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** A second stage that never restores worked on the first one's folder. On its copy, its checkpoint was refused.
- **Cause:** The loader restores, so it left the block held.
- **Fix:** The first attempt on such a copy opens the block. A branch, by `--from`, still finds it held.
- **Test:** `archive.going_on.checks`, and `job.record`.
- **Cost:** None.
