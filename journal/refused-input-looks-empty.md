# A standard input that is refused looks empty (open)

- **Found by:** An independent tester of the launcher's fixes.
- **How it showed:** `fdsm run -- ./model <input` was stopped, a comment was added to the file, and the same command ended with
  status 0 and other bits. The program calls `fstat`, reads that many bytes, and so took its defaults. The release, which compared
  nothing, gave it the file.
- **Cause:** `Input::open` puts a pipe in the place of an input that cannot be given again, so that only a program that reads it is
  refused. `fstat` gives a pipe the size 0, and only a read of at least one byte ends the job.
- **Fix:** None was tried, for lack of time.
- **Test:** `launch.input`, expected to fail: `refused-input-looks-empty`.
- **Cost:** None.
