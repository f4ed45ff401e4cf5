# A requeued sweep took the wrong run, or was refused the right one

- **Found by:** An independent tester of [the earlier fix](series-forgotten-with-its-folder.md).
- **How it showed:** A script repeated one command in a folder that it removed. Requeued between two runs and again in the second, its first run took the second's checkpoint. One that skipped its finished runs was refused, which 0.3.0 had not done.
- **Cause:** Runs counted as a series only within one start, and nothing told them apart.
- **Fix:** A run that has ended by itself counts across starts too. The [note of inputs](changed-input-goes-on-unasked.md) keeps each run's environment, standard input and files. A line goes on if each earlier run differs from the last in one of those, and the line agrees with the last in all such.
- **Mended after an independent test:** A file that the last run had merely left let a first line go on. It now counts only if it was written again, and none of the last run's files may be gone.
- **Test:** `archive.going_on.notes` and `archive.going_on.inputs`, which failed before.
- **Cost:** A sweep whose runs differ in nothing that is noted is still refused. A script that skips and one that does not give the launcher the same there.
