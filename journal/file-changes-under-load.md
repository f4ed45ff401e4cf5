# A file that changed after its check was loaded

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** It was written over during the load, which ended with status 0 and bytes that fail the image's checksum.
- **Cause:** The file is read twice.
- **Fix:** The load compares the file's size and time before it changes anything, and again before its checkpoint.
- **Test:** `dump.meanwhile`: `test_a_file_that_changes_while_it_is_loaded_makes_no_checkpoint`.
- **Cost:** None.
- **Left:** Stores through a mapping need not change the time. This is the known issue `mapped-file-changes-under-load`.
