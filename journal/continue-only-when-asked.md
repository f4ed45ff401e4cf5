# A stopped job goes on only when asked

Status: current.

It replaces [changed-input-resumes.md](bugs/arrays/changed-input-resumes.md), [changed-library-resumes.md](bugs/launching/changed-library-resumes.md),
[python-code-unnoticed.md](bugs/bindings/python-code-unnoticed.md), [descriptor-not-compared.md](bugs/launching/descriptor-not-compared.md),
[inherited-input-used-up.md](bugs/arrays/inherited-input-used-up.md), [launcher-rewinds-callers-input.md](bugs/launching/launcher-rewinds-callers-input.md),
[longer-input-resumes.md](bugs/arrays/longer-input-resumes.md), [partly-read-pipe-not-compared.md](bugs/launching/partly-read-pipe-not-compared.md),
[named-pipe-ends-early.md](bugs/launching/named-pipe-ends-early.md) and [own-output-taken-for-input.md](bugs/arrays/own-output-taken-for-input.md).

## The problem

The same command resumed a stopped job, so the launcher had to guess whether its inputs were the same. That took 2,400 lines: inotify on
nearby folders, a scanner of Python imports, and a relay that replayed 64 MB of a pipe. They had 15 known issues, seven of them wrong answers.
The guess cannot be made whole. One changed byte in a 64 MB input, or one changed variable, resumed with status 0 and a sum of 20, where whole runs
give 10 or 30. Member 2 of a job array resumed member 1's checkpoint.

## Options

| option | result |
| --- | --- |
| Watch better | Tried twice: see changed-input-resumes.md. inotify names no process, and nothing shows which variables a program reads |
| Compare declared inputs | An input that is not declared gives the same wrong answer |
| Require `--resume` | It also waives the checks of the command, the program, a finished job and a block with no checkpoint, so no script could always give it |
| **A new `--continue`** | Chosen. It keeps those checks, and starts the job if there is none. About 1,700 lines of the launcher go |

NEMO makes resuming explicit (`ln_rstart`), and VeloC's programs ask by name. SCR restarts from its latest checkpoint by itself, and torchrun repeats the
arguments. None of the pages read mentions comparing inputs.

## What follows from it

- **The plain command is refused only if there is a checkpoint.** A job that failed before it had changed anything starts again, since refusing that prevents nothing.
- **A requeue asks once**, and only for the job that an earlier try of that batch job began. A restart count alone is not enough: a job can be requeued
  before it has run, and a script can give one command twice with other inputs. If the second time was with `--fresh`, the first line took up
  the second's checkpoint after a requeue, so a plain start is now noted like an erasure.
- **A host that has taken part cannot rejoin with `--fresh` or `--resume`.** It may be a script that has gone on to its next run. The roll of arrivals tells it from a
  host that is merely late, which replaces a comparison of environments.
- **A plain command on a folder that has had a job can only rejoin.** So if most hosts do not answer in 5 s it ends, with no shared folder needed. The cost: after the loss of most hosts, those that
  come back one by one need `--continue`.
- **A job of 0.2.0 needs `--resume` once**, since that version did not record outsiders' writes.

## Inputs at a restart

A file is opened anew, an unnamed pipe that had ended is given from a copy, and anything else is a trap. A mark of rank 0's standard input stays in the record for
one run, since `pdsh` gives other hosts none and a moved rank 0 would take that for an empty input.

Passing on an open pipe that nobody had read was dropped. Only inotify could say so, and it cannot watch another user's pipe.

## Blank hosts

"Starts a job if there is none" and "never starts over on blank hosts" conflict unless something outside the hosts' disks knows of the job. The note beside the
key file does. It used to be written before the job began and was ignored on the same hosts, so a requeue on cleaned disks began at step 0. It is now written when ranks start, and
counts once the cluster turns out to have had no job, so one blank host among others still catches up. The leader refuses for all, once they have gathered.
When each host refused for itself, those whose folder had another path than the note's waited 30 s for the leader, and then began at step 0.

| hosts, all blank | `--continue` |
| --- | --- |
| A note names the job | Refused |
| No note, and the user listed the hosts | Starts |
| No note, Slurm chose the hosts, and they are seen to share the notes' folder | Starts |
| The same, but they share nothing | Refused, since nobody can tell. The first submission leaves the option out |

## Job arrays and the batch script

An array is an ensemble or a chain, and nothing shows which. Its index is part of the job, so the wrong choice is a refusal or a run from step 0, and never
another member's result. A chain says so by unsetting the index, which also keeps it from the program.

`survive.sbatch` could have required an option on each resubmission, or always have continued. The first breaks its documented use, and the second gives
`MEMBER=2 sbatch ...` the checkpoint of member 1. It continues while all submissions had the same environment. A variable that it wrongly compares costs a refusal.

The first version of that had three faults. It ignored all names that begin with `TERM` or `WINDOW`, which parameters do too. It forgot the old environment at a `--fresh`,
which may be refused and erase nothing. And one refused submission kept the right one from going on. Now each submission leaves a note, which only its own refusal or a `--continue`
removes. The cost is one `--continue` after a `--fresh` in another environment. A digest of the environment in the job's identity would need no notes, but would refuse
the resubmission that mends a missing module, and every requeue at a site that sets a variable for each host.

## Telling MPI launches apart

`PMI_KVSNAME` was a wrong guess: neither Hydra 4.0.2 nor Slurm's PMI-2 sets it, so two overlapping launches swapped ranks. Asking through `PMI_FD` was set aside unbuilt,
since Hydra is expected to take a process that has spoken PMI and exits without finalizing for a failure. The socket's peer is Hydra's proxy, whose `--control-port` names the launch. With two real
overlapping `mpiexec` of Hydra 4.0.2 on one machine, one launch ran whole and the other was refused. A launch with no name at all is known by its environment.
Taking the first variable that is set was wrong too: two real `mpiexec` that had inherited one `PMI_JOBID` or `FLUX_JOB_ID` swapped ranks, with status 0. The port comes first, and otherwise all variables count.
