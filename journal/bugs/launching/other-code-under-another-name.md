# A job went on with other code that had another name, or none

- **Found by:** A tester of the operator's tools.
- **How it showed:** A job with its own build of a library was continued without `module load`, and took the system's. Another was started through a link that a new version had taken over. Both gave 0, with a sum of two builds.
- **Cause:** Only a known name with other code was a conflict. The system's files had no name, and every name depended on the executable's.
- **Fix:** The system's files are recorded by name alone. Each rank also has a *start*: one digest of its executable and of all that is linked to it. Once all ranks have come to a restore, an unknown start is a conflict. Modules that are loaded before the restore are treated alike, by file name. See [the design](../../a-restart-runs-the-same-build.md#choices).
- **Then:** A tester of this fix showed that a module passed if another kind of search found it. At first only those that were loaded by path were choices. Now all are, as far as 32 go. That tester also showed that a script's later program is not compared, and that a failure between two stages is refused. Both are open: the second has the calls of the changed link.
- **Test:** `launch.builds`, `launch.same_job`, and `CurrentFormat.ABuildThatIsCutShortRefusesNoRankThatTheWholeAdmits`.
- **Cost:** The record lists fewer restarts, since the system's names take 8 bytes each. A script that starts another program at a restart than at first is refused.
