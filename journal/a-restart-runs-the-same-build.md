# A restart runs the same build

Status: current.

## The problem

Two runs ended with status 0 and the wrong bits. A shared library was rebuilt while the job ran and a rank restarted: a sum of 10 became 505.
A rank restarted where libm takes its path without FMA: a chaotic sum went from `0x1.6d3d…p+8` to `0x1.12c9…p+7`. The job's identity had only the files that its command names.

## Options

| Option | Why not, or why |
| --- | --- |
| The launcher runs `ldd` and reads `cpuid` | It does not see what a wrapper sets, nor `dlopen` |
| Libraries are input files | That misses another `LD_LIBRARY_PATH`, and another host's copy |
| One digest of all that a rank has loaded | It refuses sound jobs: rank 0 alone loads a plotting module, and a restart skips the one that makes the first state |
| A list for each rank, among its protected variables | Exact for mixed hosts too, but every job would need room in the block |
| A list in a control page | It has room for 510, but does not travel with a copy in an archive |
| **A list in the job record, by name** | Only a known name with other code conflicts. The record goes into each copy. 192 entries of 8 bytes fit beside the worst case of 400 nodes |

A restart costs no message, since the rank has the record from its attach. A job's first attempt costs each rank one failed swap and one read. A step costs one call of `dl_iterate_phdr`.

## Which hosts to keep

A rank that differs drains its host, goes to the restore's meeting, and ends the attempt only then. Had it ended the attempt at once, a library rebuilt on a shared file system would have cost one restart for each host.

The first rank to speak sets a new job's build, and may be on the only odd host. So if most hosts disagree in that same attempt, the drain is turned round. Without that rule, 400 ranks would crowd on to one host, or the job would end.
A job with a checkpoint from an earlier attempt never changes sides. It ends when under half of the room is left, since the cause is then likely a rebuild, and a job at a fraction of its speed would hide that.

## Which features

glibc's libm has variants for FMA with AVX2, FMA4, AVX and SSE4.1. The last two change the encoding or serve exact functions, so only the first two count. Comparing all of `cpuid` would part hosts that differ only in AVX-512 or in microcode.

## Modules

| Was unseen | Rule |
| --- | --- |
| Closed within a step | The hook that every object calls as it is loaded notes it, and the next step compares it. A step that loads nothing pays nothing more |
| Newer than the process | It was left out, as the work of the job's own compiler. Now it replaces the record's entry and conflicts with nothing. That also ended a false refusal of a job that makes a module for each phase. Such modules take at most half of the room, since temporary names never end |
| Found in another folder | It is known by the name that a search would find it by. Its file name alone would refuse ranks that load `0/a.so` and `1/a.so`, and Python has many a `_core.so` |

A module that a user installs between a restarted rank's start and its `dlopen` has the same times and calls as one that the rank's compiler makes. A test of each shows that.

## What it does not see

Libraries that choose by processor themselves, such as OpenBLAS. An upgrade of the system's libm. A module that is loaded after the job's last step, or that the program's own search finds in another folder. Ranks of one executable that mean to link different builds under one name are refused.

The record keeps its format: the count of libraries is in bytes that earlier versions left zero.

## A program is known by its file name

Knowing it by its whole path let two executables of one name share a job. But a wrapper that found a rebuilt program through a changed link then went unseen, and gave 505 for 10.
The file name is back, since its failure is a refusal: `same-named-programs-refused`. Knowing each rank's program by its rank would serve both, and needs more room in the record.

## Choices

A name that the job does not know was no conflict, so a link to `model-1.1`, or a module from another folder, passed. Making every name that vanishes a conflict would end sound jobs, since MPI's modules vary by host.

So a rank also lists what it has *chosen* before its restore: one digest of its executable with all that is linked to it, and each module that it has loaded, by its file name. A name may have many codes until all ranks have come to a restore. From then on a known name with an unknown code is a conflict.
The first of these also covers linked libraries past the 192 that have entries of their own.

Choices are stored among the libraries, under even names, which no digest has. So the record keeps its format, and an earlier version carries them along. The mark that they are complete comes after them, so a record that is cut short refuses nobody.
