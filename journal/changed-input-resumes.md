# A job resumed although its input had changed

- **Found by:** The project's own list of limits; an independent tester of the operator's tools showed the cases of standard input.
- **How it showed:** Status 0 and bits that no whole run gives, after a change to a file that the program opens, to a standard input
  beyond 64 MB or from a slow pipe, or to any standard input under `fdsm join`.
- **Cause:** Nothing recorded what the job had read.
- **Fix:** Rank 0's launcher watches the folders near the job with inotify until the first checkpoint. It keeps a digest of each
  file that is read, and of as much of the standard input as was read, in a control page. A file that changes while ranks run is
  dropped. The launcher that begins a resumed job compares the rest.
- **Test:** `launch.changes`, and `test_so_it_does_with_a_large_file_*` of `launch.input`.
- **Cost:** A thread and a listing of up to 2,000 names at each start of rank 0. A file that another process reads during that start, and that
  changes before the job resumes, makes `--resume` necessary.

A second tester found that the first version ended the watch at the checkpoint that a first restore takes, kept one name for a folder with two,
let a removed input pass, and took an output that is written through a mapping for an input. Under load, a refused standard input became the one to match.
Each is mended and has a test. See also [own-output-taken-for-input.md](own-output-taken-for-input.md).

That tester also found that a rank whose input was refused read a NUL, and could checkpoint before it was killed. The pipe now has the kernel kill
the rank's process group from within that read (`F_SETSIG`). Under `join` the watch ended while other ranks still wrote, and now lasts until they have gone.
A compiled Python module that the job builds by itself counted as a changed program, so such modules are treated as inputs.

## An edit while the job runs

inotify names no process, so every file that changed while ranks ran was dropped. The kernel does count the pages that each process makes
dirty (`/proc/PID/io`, and `getrusage` for those that were reaped). The launcher now writes out each input once, so that any later write counts,
and follows the sum over its ranks and their descendants. If that has not moved since the file was written, the job did not write it, and it
stays listed, unless it keeps growing like a log. A restart compares the list too, which it never did.

- **Test:** `test_an_input_that_is_edited_while_the_job_runs_is_noticed`, `test_what_the_job_itself_does_to_it_is_no_edit` and
  `test_nor_does_the_job_restart_on_that_input`.
- **Cost:** Up to 1% of a core on rank 0's host, an `fdatasync` of each input at a start, and a digest of each at a restart. A write is taken for
  an outsider's if a rank of another host or an orphan makes it, or a rank's child that loses its parent within 0.1 s. If rank 0's host had read
  that file, the job then stops at its next restart and needs `--resume`.

## What is left

The count names no file, so an edit passes if the job writes some other file at about that time. It also passes before the first checkpoint, under `join`,
whose other ranks are not the watcher's children, and on file systems that may keep no count. Files outside the watched folders are not compared.
This is the known issue `changed-input-file-resumes`. These would name the process, and were set aside unbuilt:

| way | why not |
| --- | --- |
| fanotify | Without privileges it hides other processes' ids |
| A seccomp listener | It forbids setuid helpers, and each `open` of every rank would wait for a launcher that may be suspended |
| A lease on each input | It misses a rename, and makes the job's own `open` wait, or fail with `O_NONBLOCK` |
| ptrace | A debugger could no longer attach |
| Wrapping `open` in the library | It misses child processes, and all that Python reads before it loads the library |
