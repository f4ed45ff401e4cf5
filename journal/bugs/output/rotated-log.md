# A rotated log had steps twice

Status: replaced by [own-rotation-repeats-steps.md](own-rotation-repeats-steps.md).

- **Found by:** An independent tester of kept files. The release gave it as a limit.
- **How it showed:** A log that was renamed between a checkpoint and a kill kept the undone step. If the model itself had renamed it, the repeated step renamed the new log onto the old, and the saved lines were gone.
- **Cause:** A restore looked only under the kept name.
- **Fix:** In part. A restart within the run is refused if the file does not match its checkpoint, and touches nothing. A new run still goes on with a notice, since its user may have put the file away.
- **Other options:** Undoing the rotation was built, and taken out again. A rank listed its renamings. A restore found the rotated files by that list, by the inode, or by name and bytes, copied the saved text back, and emptied them. An independent tester showed that it emptied a log that a finished run had put away, another job's result that began alike, an editor's backup, and a stranger that had been given an empty log's inode. Emptied files also used up a handler's backups. A second version passed those cases, but only by guessing from times and names what the user had meant. That is too little ground for emptying a file. Cutting the rotated file where it lies leaves it to the repeated rename.
- **Regression:** An independent tester found that the refusal also met a rank's next program, and a log that had been put away before the last checkpoint. It now needs an attempt's first restore of the file, and a record of that very checkpoint (`test_a_ranks_next_program_*`, `test_a_name_is_kept_again_*`).
- **Test:** `output.cuts`, `test_a_restart_that_would_rename_*`.
- **Cost:** Such a job ends at its restart, and needs its user.
