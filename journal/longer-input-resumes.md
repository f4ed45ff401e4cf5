# A job resumed with more standard input than it had

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** A job that had read an empty input resumed with a file, and `fdsm join` resumed with lines appended to its
  input, or with any other file if the program opened `/dev/stdin`. Each ended with status 0 and other bits. So did a long pipe
  with more at its end.
- **Cause:** The cluster remembered the bytes that had been read, but not that there were no more. What had been read of a file
  was judged by the launcher's offset.
- **Fix:** The list of inputs has each one's size, and the first 64 MB of a file count as read. A pipe's end counts only if it
  comes before the first checkpoint of a new step, because Ctrl-C also ends the pipe's writer, and the same command must still
  resume after that.
- **Test:** `launch.input`: `test_a_job_does_not_resume_with_more_input_than_it_had`,
  `test_nor_with_another_that_it_opens_by_name`.
- **Cost:** Every job writes the page of inputs once. A resume waits for the end of a pipe that had ended before rank 0 gets any
  of it.
