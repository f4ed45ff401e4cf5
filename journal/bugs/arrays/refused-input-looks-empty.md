# A standard input that was refused looked empty

- **Found by:** An independent test of the launcher's fixes.
- **How it showed:** `fdsm run -- ./model <input` was stopped, a comment was added to the file, and the same command ended with
  status 0 and other bits. The program calls `fstat`, reads that many bytes, and so took its defaults.
- **Cause:** A pipe took the place of an input that could not be given again, so that only a program that reads it is refused.
  `fstat` gives a pipe the size 0, and only a read of at least one byte ended the job.
- **Fix:** `launch/processes/trap` stands in for a file with an empty one of the same size. An inotify descriptor with `F_SETSIG` has the
  kernel kill the rank from within its first read. The rank makes itself the owner of that signal before it starts. See also
  [refused-input-spoils-checkpoint](refused-input-spoils-checkpoint.md).
- **Test:** `launch.input`: `test_nor_with_another_whose_size_it_asks_first`.
- **Cost:** None.
