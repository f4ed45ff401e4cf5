# A job resumed although its input had changed

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by:** The project's own list of limits; an independent test of the operator's tools showed the cases of standard input.
- **How it showed:** Status 0 and bits that no whole run gives, after a change to a file that the program opens, to a standard input
  beyond 64 MB or from a slow pipe, or to any standard input under `fdsm join`.
- **Cause:** Nothing recorded what the job had read.
- **Fix:** Rank 0's launcher watches the folders near the job with inotify until the first checkpoint. It keeps a digest of each
  file that is read, and of as much of the standard input as was read, in a control page. A file that changes while ranks run is
  dropped. The launcher that begins a resumed job compares the rest.
- **Test:** `launch.changes`, and `test_so_it_does_with_a_large_file_*` of `launch.input`.
- **Cost:** A thread and a listing of up to 2,000 names at each start of rank 0. A file that another process reads during that start, and that
  changes before the job resumes, makes `--resume` necessary.

A second test found that the first version ended the watch at the checkpoint that a first restore takes, kept one name for a folder with two,
let a removed input pass, and took an output that is written through a mapping for an input. Under load, a refused standard input became the one to match.
Each is mended and has a test. See also [own-output-taken-for-input.md](own-output-taken-for-input.md).

That test also found that a rank whose input was refused read a NUL, and could checkpoint before it was killed. The pipe now has the kernel kill
the rank's process group from within that read (`F_SETSIG`). Under `join` the watch ended while other ranks still wrote, and now lasts until they have gone.
A compiled Python module that the job builds by itself counted as a changed program, so such modules are treated as inputs.

## Tried and taken back: telling an outsider's edit from the job's own write

The kernel counts the pages that each process makes dirty (`/proc/PID/io`). The launcher followed the sum over its ranks and their descendants, and
a file that changed while the sum stood still stayed listed, unless it kept growing like a log. A restart compared the list too, and ended the job on a
difference. An independent test of the launcher found five cases against this. Four of them are ordinary jobs that 0.2.0 restarts:

| case | what happened |
| --- | --- |
| A file that differs from host to host, on their own disks | No restart after the first host was lost, since the next one compared its own copy |
| The job's output through `tee -a`, watched with `tail -f` | No restart once a single line had been printed |
| Two jobs in one folder | One's state file ended the other at its next restart, since any reader puts a file on the list |
| The job's own `ln -sf`, `mv` or `truncate` | No restart, since these dirty no page |
| An older, longer input that is moved into place after a kill | Other bits and status 0: see [own-output-taken-for-input.md](own-output-taken-for-input.md) |

The same test then showed that the writes of a child that nobody waits for are not counted, and that an input which was edited and put back passed for a log.
The count names no file and the list names no reader, so each rule was a guess, and a wrong one ended a job that had only lost a host. All of it was taken
back. `launch.writers` has tests for all cases in the table but the first.

## What is left

inotify names no process. So an edit while the job runs looks like the job appending to a file whose header it has read, and
that job must resume. The file stays off the list even if it was put back, or only touched. This is the known issue `changed-input-file-resumes`.
These would name the process, and were set aside unbuilt:

| way | why not |
| --- | --- |
| fanotify | Without privileges it hides other processes' ids |
| A seccomp listener | It forbids setuid helpers, and each `open` of every rank would wait for a launcher that may be suspended |
| A lease on each input | It misses a rename, and makes the job's own `open` wait, or fail with `O_NONBLOCK` |
| ptrace | A debugger could no longer attach |
| Wrapping `open` in the library | It misses child processes, and all that Python reads before it loads the library |

Keeping a file whose digest is unchanged would cover `touch`, and was set aside too. An output that is written through a mapping gets a new time only at
its first store, which may change no sampled byte, and would then pass for an input.

Refusing whenever a file that was read has changed under the job would close the gap. But every job that reads its own log or state file and then
writes to it would need `--resume`. Sparing files that only grow, or that change more than once, is again a guess: an editor saves twice, and a state file may
be written once.
