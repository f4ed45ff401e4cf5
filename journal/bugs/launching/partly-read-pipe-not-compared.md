# Inputs on descriptors that a resumed job did not compare

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by:** An independent test of the launcher's fixes.
- **How it showed:** A job resumed with other bytes, and status 0: after it had read less than a page of a pipe, as a Fortran namelist does;
  when rank 0's host was lost during the resume's set-up; when the change lay past 64 MB; when `<(command)` was inside a longer argument;
  and when standard input was also opened by name. A script's next run with another `<(command)` rejoined the last.
- **Cause:** The launcher learned of a read only when a whole page of the pipe was free, compared `<(command)` only in a run's first
  attempt, and left a file that was standard input off the list of files.
- **Fix:** It asks how much has been read at each look, compares until the run's first checkpoint, counts a pipe's bytes against its known
  size, lists a file that is opened anew, and compares descriptors when a host comes back.
- **Test:** `launch.input`: `test_nor_with_another_of_which_it_reads_only_the_start` and the test after it; `launch.company`:
  `test_nor_does_one_that_has_another_pipe`.
- **Cost:** Hosts with pipes of their own could not take over before that checkpoint.

## Hosts with pipes of their own

- **Found by:** An independent test of that fix.
- **Cause:** The host that took over could not know that the first had found its pipes unchanged, so it compared its own.
- **Fix:** If the first host can see all of each pipe, and they are the same, it marks the list as this run's before its ranks start.
- **Test:** `launch.input`: `test_hosts_with_pipes_of_their_own_*`.
- **Cost:** One more write at such a resume, and 0.2 s if a pipe is long.
- **Left:** A long or slow pipe is known to be the same only once a rank has read it all, and the host may be lost before it can say so. A host that rejoins
  with `--fresh` cannot tell its own input file from the next run's. These are the known issue `host-local-input-refused`.
