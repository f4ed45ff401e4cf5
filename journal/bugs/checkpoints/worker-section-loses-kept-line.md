# A worker's section was in a checkpoint's block, and not in its kept file

- **Found by:** an independent tester of the core.
- **How it showed:** A worker took a task from the block and logged its result, in one section. After a restart the log lacked tasks that the block
  called done.
- **Cause:** Files' ends and variables were taken before the wait for sections.
- **Fix:** If any rank has such state, sections are waited for first, and stay shut until the cut.
- **Test:** `Sections.test_so_are_a_workers`.
- **Cost:** One more meeting for each checkpoint with private state. Workers' new sections also wait while that is copied.
