# A job resumed with other bytes on a descriptor

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

## zsh's `<(command)`

- **Found by:** An independent test of the launcher's fixes.
- **How it showed:** Under zsh, a job resumed with another `<(command)` and ended with status 0. A restarted rank that read it ended the job.
- **Cause:** Only pipes from 32 on counted as the job's own. zsh counts from 11 up.
- **Fix:** zsh also names them `/proc/self/fd/N`, where scripts that share a pipe write `/dev/fd/N`. Such a name from 11 on now counts.
- **Test:** `launch.input`: the cases with `AS_ZSH`.
- **Cost:** Two jobs that are both given one pipe under such a name may both get the same bytes of it.

## Files, short pipes, and a standard input with the size zero

- **Found by:** The same test.
- **How it showed:** Status 0 after a resume with `7<file` at another offset, with another file that the job maps only for a moment or may not open, with
  another `7< <(echo ...)`, or with another file of `/proc` as standard input.
- **Cause:** A descriptor's file was compared only if it was seen to be read, and then by name and as a whole. Pipes were not compared, and standard input
  only up to its size.
- **Fix:** Before a run's first attempt, rank 0's launcher digests what each such descriptor would give, without taking a byte (`glance_at`). The list of
  inputs keeps that until the file changes under the running job. If it differs when the job resumes, the ranks get a trap. So nobody needs to know whether
  the job has read it, and a job that ignores its caller's list is not refused.
- **Test:** `launch.input`: `test_nor_with_a_file_that_it_maps_for_a_moment_*` and the three after it.
- **Cost:** Up to 80 MB of each inherited file are read at a run's start. A job that resumes waits up to 2 s for a pipe that had ended the first time.
- **Left:** Of a longer or slower pipe that others may share, the bytes cannot be seen without taking them. Refusing every such resume would refuse the
  same command with the same input. Comparing only what such a pipe holds at the start would depend on how fast its writer is, and would refuse jobs that
  take their work from a queue. Under mpirun, the end of standard input cannot be told from the start of a stop for 3 s.

## Bugs of the glances

- **Found by:** An independent test of that fix.
- **Test:** `launch.input`, as below.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A job that ignores its caller's list was refused | The launcher digested the listed `/dev/fd/N`, which was its own trap | It reads the displaced descriptor | `test_a_job_resumes_if_only_its_caller_*` |
| An inherited file that no rank reads counted as an input | One launcher's watch reported another's glance | Glances copy from a mapping, which gives no event | `test_a_launcher_does_not_make_*` |
| Status 0 with other bytes, if either input was empty | Zero meant both "empty" and "cannot be seen", and `/dev/null` was not looked at | An empty input has a glance of its own, unless it is a named pipe | `test_nor_if_one_of_the_two_*` |
| Status 0 with other bytes, if rank 0's host was lost just after the resume | Only the first attempt compared | Every host glances as a job resumes. One that takes over compares, unless the first has confirmed the list | `test_but_not_if_the_job_has_resumed_*` and the test before it |
| A second wrong standard input passed | A change to the refused one erased the glance | Changes to a refused input do not count | `test_a_refused_standard_input_*` |

- **Cost:** Every host reads up to 80 MB of each inherited file when a job resumes, and rank 0's does so twice.
- **Left:** A trap is another file, so a lock on it excludes nobody else: see [stand-in-locked.md](stand-in-locked.md). Where a file cannot be mapped, or
  `process_vm_readv` is forbidden, a glance is still an ordinary read.

## One changed descriptor made a takeover refuse the others

- **Found by:** An independent test of those fixes.
- **How it showed:** Each host had its own `7<file`, and a lock file with a pid on descriptor 9. A takeover just after a resume refused descriptor 7.
- **Cause:** The list was confirmed whole or not at all.
- **Fix:** It is confirmed with a mark on each glance that differed, and a host that takes over compares only those.
- **Test:** `launch.input`: `test_even_if_another_descriptor_that_no_rank_reads_has_changed`.
- **Cost:** None.
