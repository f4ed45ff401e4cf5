# A requeued sweep took the wrong run, or was refused the right one

- **Found by:** An independent tester of [the earlier fix](series-forgotten-with-its-folder.md).
- **How it showed:** A script repeated one command in a folder that it removed. Requeued between two runs and again in the second, its first run took the second's checkpoint. One that skipped its finished runs was refused, which 0.3.0 had not done.
- **Cause:** Runs counted as a series only within one start, and nothing told them apart.
- **Fix:** A run that has ended by itself counts across starts too.
- **Built, and taken back:** Letting a line go on if its environment, standard input or files agreed with the last run's, and differed from each earlier one's. An independent tester's script added to a file between runs, and its first line then took the second run's checkpoint. What is noted can never show that a line means that run.
- **Test:** `archive.going_on.notes`, which failed before.
- **Still open:** `skipping-sweep-refused`.
