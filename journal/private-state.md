# Variables and files outside the block

Status: current.

## The problem

Real Fortran models keep their state in COMMON blocks and allocatable arrays. A trial port needed 49 lines that copied changed pages, and a retry loop around `mpirun`.
Appending gave 356 NetCDF records for 301, a log lost 40 of 87 steps, and two fields dumped in a row came from different steps.

## Where the copies lie

In the block, so that overlap, stops, dumps and archives need no new code. Only the last option was built.

| option | result |
| --- | --- |
| A named array for each variable | Arrays begin at offset 0, where the ocean and the manual's first example keep their own bytes. Sizes that differ by rank would make the call collective |
| One for each rank | The directory has 4,992 slots, and each is won by a race among all ranks |
| The block's last pages, with no name | An archive may be loaded into a larger block, whose end is elsewhere |
| Pieces at the end, with their offsets in their names | They keep their places in a larger block, where arrays go round them. Ranks take room by one atomic addition, and pieces grow by an eighth |

A program may still store to that end. So each value has a checksum, which is zero for fresh room, and is compared before any overwrite.
Changed pages are found by comparing. Write protection would fail system calls and MPI transfers into the variable, and unaligned variables share pages with others.

## Choices of contract

- Nothing is collective. A meeting inside `fdsm_restore` would have let step 0 hold the variables, but would change what a timeout means for every program. Instead the process keeps their first values until its first checkpoint.
- A name that an attempt does not protect keeps its value. Dropping it would silently reset a routine that protects its variables at its first call, since the first step after a failure may take a checkpoint.
- A restore past step 0 refuses a name that the checkpoint lacks. At first it gave a notice, and a renamed variable ran on from its first values with status 0. A name whose protection has ended stays in the table, so it is not missed.
  Each value has its step too: an image of a finished job, loaded with `--step`, has a newer block than its variables. A name that is missing at a call after the restore cannot be told from a routine's first call, so it gets a notice.
  That is what an unbroken run does too, if the checkpoint is the rank's own, since that has every name that was protected then. Another's may lack one that was in use. So names are stamped from their first protection on, and such a one is refused.
- Ranks check their copies after the cut, while every node holds stores back, and call again with the result. A check before the call missed another rank's store to a copy that had just been taken.
  Write protection would have to reach every process and `fdsm_write`, and would crash a program where this refuses. It costs three meetings and one more reading of the copies, and nothing in jobs that have none.
- A carried value and a stale one both have an old step. So a rank's checkpoints verify and stamp what they carry, and a restore marks as stale whatever lacks its step's stamp. For that every restore reads the directory once.
- A file needs two facts that no restore may undo: its length when the job first came to it, and whether some rank has cut it for this restore. Control pages would lose the first with the hosts' disks,
  and cannot tell whether one path on two hosts is one file. A note beside the file does both.
- A file that does not match is left alone, and the job goes on. A refusal would let a rotated log end a run of days.
- MPI cannot start a process twice in one launch, so `fdsm join --launcher` stands outside `mpirun`. `join` has no `--archive`: a load is an attempt of its own, and the last copy needs a process on each host that outlives its rank.

A wrong guess: that a note's first length holds whenever the checkpoint lacks the note's file. A rank that left a host's own disk and came back then cut saved lines. The note now has a step too.
Another: that a file keeps its path. In a renamed folder the checkpoint seemed to lack the log, which was cut back to its first length. Records are now also found by the note's id.

## Figures

All are from a machine with a load of 60 to 120 on 32 cores. Four ranks of 64 MB, seconds for an update and `fdsm_checkpoint_start`, in two runs:

| | array in the block | protected |
| --- | --- | --- |
| First checkpoint | 0.66, 0.50 | 0.62, 0.58 |
| Fourth, all pages changed | 0.12, 0.15 | 0.13, 0.15 |
| One page changed | 0.007, 0.008 | 0.028, 0.019 |

The floor for the last row is reading both copies, 13 ms at 10 GB/s. 64 ranks with 30 variables and two files each restore and register in 1.1 to 1.4 s.

The MPI example was to run within 3% of its unprotected time. **Wall times have not shown that either way.** On four ranks, 70,000 steps took 21.7, 27.6 and 33.9 s unprotected, in turn with 28.9, 31.1 and 26.1 s protected.
Side by side on four cores each, 65,000 took 36.9 s unprotected and 33.9 s protected; three other such pairs were cut off at 42 s. The parts of one run of 32 s:

| part | seconds | share |
| --- | --- | --- |
| All calls of `fdsm_step`, of which a checkpoint takes 0.06 | 0.18 | 0.6% |
| Starting and ending, from runs of 100 steps. Attaching, protecting, restoring and detaching are 0.09 | 0.3 | 0.9% |
| Processor time of each of five nodes, which counts only where ranks have every core | 0.7 | 2.1% |

So a run of under 12 s cannot be within 3%.

## A seeded test

The simulator runs none of the library, so `tests/private_state/drawn.py` draws calls, timeouts, interrupts, moves, resizes, puts and kills for real ranks, and compares each restore with a plain model.
Six bugs were planted in the library by hand: no meeting after a restore, copies taken on arrival, a repeated restore that starts again, a lone repeat that copies nothing, a sum that forgets its pieces, and a move that is ignored.
The two default seeds caught five. For the lone repeat, timeouts and restores outside a job were then made more frequent, and they catch that too. In the real library it has found nothing.

Since then a restore does hold a meeting, but only where some rank has private state: see [variables-miss-neighbours-put.md](bugs/checkpoints/variables-miss-neighbours-put.md).
