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
Each is mended and has a test. A launcher that is killed within 0.1 s of the job's first write to a file that it has read still leaves that file listed, and `--resume` is then needed: the known issue `own-output-taken-for-input`.

That tester also found that a rank whose input was refused read a NUL, and could checkpoint before it was killed. The pipe now has the kernel kill
the rank's process group from within that read (`F_SETSIG`). Under `join` the watch ended while other ranks still wrote, and now lasts until they have gone.
A compiled Python module that the job builds by itself counted as a changed program, so such modules are treated as inputs.

## What is left

inotify names no process. So an edit while the job runs looks like the job appending to a file whose header it has read, and
that job must resume. This is the known issue `changed-input-file-resumes`. These would name the process, and were set aside unbuilt:

| way | why not |
| --- | --- |
| fanotify | Without privileges it hides other processes' ids |
| A seccomp listener | It forbids setuid helpers, and each `open` of every rank would wait for a launcher that may be suspended |
| ptrace | A debugger could no longer attach |
| Wrapping `open` in the library | It misses child processes, and all that Python reads before it loads the library |
