# A job resumes with more standard input than it had (open)

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** A job that had read an empty input resumed with a file, and `fdsm join` resumed with lines appended to its
  input, or with any other file if the program opened `/dev/stdin`. Each ended with status 0 and other bits. So did a long pipe
  with more at its end.
- **Cause:** The cluster remembers the bytes that have been read, but not that there were no more. What has been read of a file
  is judged by the launcher's offset.
- **Tried, and taken back:** The list of inputs had each one's size, and the first 64 MB of a file counted as read. A pipe's end
  counted only before the first checkpoint of a new step, because Ctrl-C also ends the pipe's writer. A second tester showed that
  a job that saves its first checkpoint when told to stop recorded its cut pipe as ended, and could not resume. It was one change
  with the attempt in [inherited-input-used-up](inherited-input-used-up.md), and went with it. Keeping sizes for files alone was not tried.
- **Fix:** None.
- **Test:** `launch.input`, expected to fail: `empty-input-resumes-with-any`, `longer-input-resumes`.
- **Cost:** None.
