# The only folder with a result was removed

- **Found by:** An independent tester of archives.
- **How it showed:** With `--archive` and no `--dir`, the last copy failed on a full disk. The launcher removed the folder, and gave 0. A program that stored after its last checkpoint lost its result the same way, with nothing said.
- **Cause:** Only the status decided whether a temporary folder goes.
- **Fix:** The run's last task tells every host whether the archive has all that the block holds. For that the leader asks whether any page was written since the checkpoint. Otherwise the launcher says so, and keeps the folder. It cannot take a last checkpoint itself, since only the program knows the step.
- **Test:** `archive.going_on.results`.
- **Cost:** A job that has an archive asks for the version of each page in use, once, after its finish.
