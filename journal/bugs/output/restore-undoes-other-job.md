# A restore cut the log of another job

- **Found by:** A tester of the library.
- **How it showed:** The prefix `member1` covers `member10.log`. A restart of the first job cut the log of the second, which ended with 0 and lacked steps.
- **Cause:** A claim was of one name, and the look under a prefix passed over other jobs' notes.
- **Fix:** A claim also tests those of all prefixes that cover it, and a prefix tests the claims of the notes beneath it. The later job is refused. A restore is refused if it would change a file whose other keeper's note is newer than the checkpoint's list.
- **Test:** `output.neighbours`.
- **Cost:** Two `fcntl` calls for each letter of the path, in folders that have kept files, once for each call that keeps one.
