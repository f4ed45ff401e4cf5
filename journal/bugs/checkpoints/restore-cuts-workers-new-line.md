# A restore cut a line that a worker had logged after it

- **Found by:** an independent tester of the core.
- **How it showed:** After a rollback a worker's first section stayed in the block, and its line was cut from the kept log.
- **Cause:** Nodes let sections in when the block was back, and ranks cut their files only afterwards.
- **Fix:** Sections stay shut until the ranks' second meeting.
- **Test:** `Gathering.NoSectionBeginsAfterARestoreUntilAllHaveTheirPrivateStateBack`.
- **Cost:** Workers' sections wait while variables are put back.
