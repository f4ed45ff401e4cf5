# Inputs are compared before every attempt

Status: current.

## The problem

A restart, a requeue and a systemd unit went on with an input file that had been edited, and ended with status 0. An [earlier check](bugs/archive/changed-input-goes-on-unasked.md) at those starts was taken back, because it ended sound jobs.
A steering file and a namelist look alike to the launcher, so no rule is exact. But a refusal keeps the checkpoint and names the file, and a mixed result is silent. So the default refuses, and `--may-change` says what the launcher cannot know.

## What keeps sound jobs running

| Sound job | Rule |
| --- | --- |
| It reads its own output again | A file that any rank has opened for writing, or renamed into place, is no input |
| One host writes what another reads | Each launcher appends digests of the names that its ranks write to a list beside its note. A host reads the others' lists only once it has found a change, so a usual restart at 400 hosts reads 400 notes, and not 160,000 |
| It polls a steering file | A file that a rank reads again after a change is no input |
| Its wrapper writes a file at each start | The comparison comes before the wrapper runs |

## What failed

- **The launcher took the stamp.** An edit between the rank's `open` and the launcher's look passed for the original. The rank now sends the stamp of its descriptor.
- **Notes went by `--dir`.** Hosts with different folders never found each other's. They go by the job's id.
- **Reports were taken every 100 ms.** A restart came 87 ms after a kill. Names that are written are now listed at once, and only the note's rewriting is paced.
- **"The job has work" left out a checkpoint that a loader had taken.** So a unit that went on from an archive compared nothing.
- **`system()` exempted every file.** One `mkdir -p` switched the check off.
- **Reporting in every job broke 5 suites of kept files.** A diverted function could not be diverted again, since `dladdr` no longer found its entry. So `rename` and `freopen` were hidden from kept files, and had been under `fdsm batch` all along. Diverted entries are now remembered.

## Files that were missing

An optional namelist that appeared before a restart went unseen. Ranks now report a failed `open`, `stat` or `access`, since `os.path.exists` and Fortran's `inquire` never open the file.

| Option | Outcome |
| --- | --- |
| "Missing" is a content, compared by the launcher like any other | Argued. `exists("plot.png") or system("plot")` is sound, and would end at its first restart |
| Every miss counts | Argued. A file that a step looks for may appear in an unbroken run too, and the result is that of such a run. Only the start is repeated by a restart |
| **Misses before the first step count, and only if the restart reads the file by then** | Chosen. The launcher gives the ranks the stamps of the files that have appeared, and the rank ends in that `open`, so no checkpoint can come first |

A name that is missed again after the first step, or seven times, is a stop file or is awaited, and is set aside for good. Workers and children of `fork` take no steps, so they are never refused. A table of digests keeps each name to two reports, so a poll costs a hash and no system call: a failed `access` took 427, 455 and 505 ns, against 401, 469 and 391 before, on a crowded machine.
A switch that is only sought makes the same calls as that plot, and stays unseen. So does a file that is gone: a program may remove what it has read, by a command too.
The stamps go only to the ranks of the host that missed the file, or of rank 0's if that host is gone.

## Under `fdsm join`

Each rank's `join` keeps a note, as a host's launcher does. `--launcher` marks its own restarts, since they also give `--continue`, which by hand accepts all files.

## What is left

A file that only a wrapper reads, as in `DT=$(cat namelist) ./model`, is not compared.

| Option | Why not |
| --- | --- |
| Compare the arguments and variables that the wrapper has added | `--log out.$$`, `TMPDIR=$(mktemp -d)` and a GPU's number differ at each start. Such jobs would end at their first restart, and the rank sees the same calls in both cases |
| Preload a reporter into the rank's processes | A program with AddressSanitizer refuses to start behind a preloaded library, and static tools are not seen |
| Trace them | It takes the place of a debugger, and many sites forbid it |
| Watch the folder | It cannot tell the wrapper's read from a user's `tail`. Nor can a watch that ends when the library is loaded: two jobs of a sweep start together in one folder, each reads its own restart file, and each would later be ended by the other's |
| Take the wrapper's words that name files | `./model \| tee log` and `echo done >>history` name files that change in a sound job |
