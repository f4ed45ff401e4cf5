# A restarted rank found `<(command)` used up

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** `fdsm run -- ./model <(sed ... template)`, with one rank killed, ended with status 0 and other bits. So did a
  resume with another template.
- **Cause:** Only descriptor 0 was replayed and compared. Every attempt inherited the others as the last had left them.
- **Fix:** `launch/inherited_inputs` treats each pipe or file that is inherited for reading only as standard input is treated, and
  puts what the ranks are to read under the same number. A file whose offset has moved is opened anew, since a script that has put
  the launcher in the background may be reading it. Refusing every restart was ruled out: a program that reads the pipe only at
  step 0 restarts correctly.
- **Test:** `launch.input`: `test_a_restarted_rank_reads_other_descriptors_from_their_start_too`, and those around it.
- **Cost:** A thread and up to 64 MB of memory for each pipe. The first 64 MB of each file are hashed, twice in a resume, before
  the ranks start.
