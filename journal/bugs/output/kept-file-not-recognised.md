# A log behind a link, or one that had moved, was not cut

- **Found by:** An independent tester of protected variables and kept files.
- **How it showed:** Six lines came twice: behind a link to a file that did not exist yet, after `mv old/* new/`, and when a log that was empty at the checkpoint was copied with its note.
- **Cause:** A file was known by its resolved path, its note, and its inode if it was empty. Each of those can change.
- **Fix:** Links are followed whether or not their targets exist. A note vouches for an empty file. The upper half of a file's id is a digest of the name that the program gave, so one with no note is found by that name and its bytes. Small cuts always set their bytes aside.
- **Other options:** The bytes alone would take a copy of a log for the log.
- **Test:** `output.cuts`, `test_a_file_behind_links_*`, `test_a_file_that_has_moved_*` and `test_a_file_that_was_empty_*`.
- **Cost:** Up to 1 MB in `.NAME.fdsm-cut`. No format has changed.
