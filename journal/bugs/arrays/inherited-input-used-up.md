# A restarted rank found `<(command)` used up

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `fdsm run -- ./model <(sed ... template)`, with one rank killed, ended with status 0 and other bits. So did a
  resume with another template.
- **Cause:** Only descriptor 0 was replayed and compared. Every attempt inherited the others as the last had left them.
- **Tried, and taken back:** Every pipe or file that is inherited for reading was treated as standard input is. A second test
  showed that two jobs which shared a pipe both got all of it, that a named pipe ended for good with its first writer, and that
  hosts with copies of their own could not take over from each other.
- **Fix:** `launch/processes/rank_inputs` copies only what is the job's alone: a pipe that the command names, with a number of the kind that
  shells choose. A third test showed that jobs share lower ones, named or not, and that a file must not be opened anew for the first attempt.
  The first attempt gets every other as it is. At a restart, a file whose offset has moved is opened anew, and a
  pipe that has been read is replaced by a trap. Nothing is compared at a restart.
- **Left:** A pipe that may be shared is not compared when a job resumes, since its bytes cannot be seen without taking them from
  the other readers. Nothing tells of a brief mapping of a file that was open already. See [descriptor-not-compared.md](../launching/descriptor-not-compared.md).
- **Test:** `launch.input`: `test_a_restarted_rank_reads_other_descriptors_from_their_start_too`, the three after it, `test_jobs_that_share_a_descriptor_*` and
  `test_nor_with_another_that_it_opens_by_name`.
- **Cost:** `<(command)` passes through the launcher, which keeps up to 64 MB of it. A job that reads on in a shared pipe after a
  restart now ends with an error.
