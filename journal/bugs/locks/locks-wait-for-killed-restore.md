# Locks waited for the restore of a job whose launchers had been killed

- **Found by:** the project's own review.
- **How it showed:** Other processes' locks waited until the job was resumed or given up.
- **Cause:** The record still said that the job ran. Nobody else could finish a running job's restore, because its ranks might not all have come.
- **Fix:** The record has a restore only once [all are at rest](lock-waits-for-late-rank.md), so it is safe for anybody to run. A lock that has waited a lease does so, whether the job lives or not.
- **Test:** `Gathering.SoItDoesIfNobodyIsLeftToSayThatTheJobHasEnded`.
- **Cost:** None.
