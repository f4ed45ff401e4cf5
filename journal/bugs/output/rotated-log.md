# A rotated log had steps twice

- **Found by:** An independent tester of kept files. The release gave it as a limit.
- **How it showed:** A log that was renamed between a checkpoint and a kill kept the undone step. If the model itself had renamed it, the repeated step renamed the new log onto the old, and the saved lines were gone.
- **Cause:** A restore looked only under the kept name.
- **Fix:** A rank lists its renamings of a kept file. A restore finds the rotated files by that list, by the inode, or by name and bytes. It copies the saved text back, sets the rest aside, and empties them. A checkpoint follows a renamed file to which the rank still writes.
- **Other options:** Cutting the rotated file where it lies leaves it to the repeated rename. Renaming it back would strand ranks that have opened the new log. The first version missed a second kill before the next checkpoint, since the copy has another inode; the note now has that.
- **Test:** `output.rotation`.
- **Cost:** Two syncs for each rotation, and two copies of the saved text at a restore that undoes one. The emptied files stay, and so use up a handler's count of backups. An empty file's record has the list's length in place of its digest; the release's records still open.
