# A job resumed with more standard input than it had

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A job that had read an empty input resumed with a file, and `fdsm join` resumed with lines appended to its
  input, or with any other file if the program opened `/dev/stdin`. Each ended with status 0 and other bits. So did a long pipe
  with more at its end.
- **Cause:** The cluster remembered the bytes that had been read, but not that there were no more. What had been read of a file
  was judged by the launcher's offset.
- **Tried, and taken back:** A pipe's end counted once the job had made a checkpoint. Ctrl-C also ends the pipe's writer, so a job
  that saves a checkpoint when told to stop recorded its cut pipe as whole, and could not resume.
- **Fix:** The list of inputs has each one's size, and the first 64 MB of a file count as read. A pipe's end is recorded
  unless the job is told to stop within 50 ms, or within 3 s under mpirun, which closes the input a second before it passes a signal on.
- **Test:** `launch.input`: `test_a_job_that_had_an_empty_input_*`, `test_a_job_does_not_resume_with_more_input_than_it_had`,
  `test_a_pipe_that_ends_because_the_job_is_stopped_*` and the test after it. These replace a test that let a pipe grow although it had ended with no
  signal, and the job had gone on from that end.
- **Cost:** One write of a control page in each run.
