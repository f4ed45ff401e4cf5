# Which state a job goes on from

These ran on three cores of a busy machine, with the launcher's code of the commit "Remember a batch job's series of runs outside their folder".

| run | result |
| --- | --- |
| The 29 scripts with which testers first showed wrong starts, three times each and once without the trigger | 116 of 116 passed |
| Nine scripts of the testers of the fixes, likewise | 36 of 36 |
| 24 older scripts on resuming, Slurm, dumps and loads, once each | All passed |
| The seeded histories of `GoingOn.*` | None breaks the model's rule, and each of the seven planted bugs is found |

The model covers `choose_start`. It has no notes and no hosts, and most of the later testers' finds lay there.

## The ocean under Slurm

It was submitted once, with `--fresh` and an archive, to a private Slurm of twelve hosts: five ranks, a grid of 48x24x3, and 400 steps. Each allocation ended with a requeue.

| hosts | wiped before | went on from | stopped at |
| --- | --- | --- | --- |
| 1-6 | | 0 | 38 |
| 1-4, 7, 8 | | 38, on their disks | 75 |
| 1-3, 9-11 | | 75, in the archive | 101 |
| 4-8, 12 | | 101, in the archive | 141 |
| 1-6 | 4 | 141, in the archive | 174 |
| 1-6 | 1-4 | 174, in the archive | 400 |

Its digest, `15059f123336d3ce`, and its kept log equal the serial run's.

## From the last release

Version 0.3.0 began 30 steps of that ocean on five hosts, and its launchers were killed after step 10. Each row began with what that had left.

| `--continue` got | result |
| --- | --- |
| The notes, on other hosts | Refused, as a job that was left unfinished |
| The folders and the archive | Went on from step 10 to the serial digest |
| The archive, on other hosts | Went on from step 9 to the serial digest |

A first try, with 150 steps, ran out of its time limit while it was still stepping.

## Leads

| lead | what came of it |
| --- | --- |
| A folder is dropped because a note names another cluster | [A bug](../bugs/archive/last-run-known-by-one-command.md), fixed |
| An inherited array index | [A bug](../bugs/archive/inherited-index-hides-the-note.md), fixed |
| Images have no locks | [A bug](../bugs/archive/image-forgets-holder-death.md), fixed |
| A killed loader mixes two copies | Fixed before. Its new test fails on 0.3.0 |
| Renamed hosts, a leader without `--archive`, a rotten last copy, a cluster in memory, a stale folder with two host files | Fixed before. Their tests pass |
| A stale folder, with an archive that has no copy | Refused, rightly |
| Two submissions give `--fresh` for one folder, and the first is requeued | `fdsm batch` refuses. In `fdsm run` it was [a bug](../bugs/archive/two-submissions-erase-in-turn.md), fixed after the runs above. The 116 runs and the model were then repeated, and passed |
| A dump to a symbolic link | It replaces the link, so the name gives the new dump. The manual says so |
| A last copy that outlasts `--stop-before`, and a stop that its leader dies with | Not tried. Neither would lose a checkpoint |
