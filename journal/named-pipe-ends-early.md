# A named pipe on standard input ended for good with its first writer

- **Found by:** An independent tester of the launcher's fixes.
- **How it showed:** A rank that read on after the end of its input never got what a second writer sent. With 0.2.0 it did.
- **Cause:** The launcher passes a pipe on through one of its own, and closed that for good. If the first writer had sent nothing, the rank got `/dev/null`.
- **Fix:** The rank sees the end, and the launcher opens its own pipe again when the named one has another writer. A restart replays all writers' bytes in
  one run, as the pipe itself would give them to a slow reader.
- **Test:** `launch.input`: `test_a_named_pipe_may_have_one_writer_after_another` and the test after it.
- **Cost:** While a named pipe has no writer, the launcher looks at it every 10 ms.
- **Left:** The kernel reports reads of a pipe only to a user who may open it. So another user's pipe on a further descriptor still counts as read at a
  restart, which ends a job that then reads it. The same command resumes. This is the known issue `other-users-pipe-used-up`.
