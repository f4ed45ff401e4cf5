# A restarted rank finds `<(command)` used up (open)

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** `fdsm run -- ./model <(sed ... template)`, with one rank killed, ended with status 0 and other bits. So did a
  resume with another template.
- **Cause:** Only descriptor 0 is replayed and compared. Every attempt inherits the others as the last has left them.
- **Tried, and taken back:** Each pipe or file that is inherited for reading only was treated as standard input is. A second tester
  showed that this broke jobs that the release ran:
  - Two jobs that shared a pipe both got all of it, since the relay copies bytes before it takes them.
  - A named pipe ended for good with its first writer.
  - A changed file was replaced by a pipe, which `fstat` calls empty, and the job ended with status 0 and other bits.
  - Where each host had its own copy of an input, the loss of rank 0's host ended the job.

  Refusing every restart was ruled out: a program that reads the pipe only at step 0 restarts correctly.
- **Fix:** None. Name a file in an argument, and open it.
- **Test:** `launch.input`, expected to fail: `inherited-input-used-up`.
- **Cost:** None.
