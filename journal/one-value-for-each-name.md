# One value for each name

Status: current.

## The problem

Four wrong answers, a refusal and a wait came from one habit. A late protection guessed, from a variable's bytes, its address, the steps since its last use and a digest of the program's code,
whether the saved value was its own. [Pairs of programs](programs-that-look-alike.md) showed that no guess serves all that the manual allowed, and each repair had bred the next: 455 lines waited for namesakes and compared builds.

## The choice

The contract changed. A name's saved value comes back once for each restore, `fdsm_protect_new` says that another variable begins, and a protection that could mean two things refuses the next step.
An entry in a rank's table names the run and the restore that last had it. No decision reads a variable's bytes, and no rank waits for another.

The refusal waits for the step, since a restore may still settle the doubt: a new handle protects and then restores, and so does a program with MPI windows that needs a size first.

## Options that were dropped

| Option | Why not |
| --- | --- |
| Only the restore gives values | It breaks routines that protect at their first call, which the manual promises |
| An environment variable that vouches for all names | It stays in a script for good, and hides the next rename |
| Any `--resume` vouches | A rebuilt program needs `--resume` anyway, so a renamed variable would start over with status 0 |
| `--resume` vouches if the program's file is the same | A name may come from a module or an input, and many scripts always say `--resume` |
| Refuse every missing name while an earlier run's value is unclaimed, with no way to say more | A sound program with two late routines is refused after a stop, perhaps hours later. In a simulation, 1,287 of 10,250 stops needed the user's word. `fdsm_protect_later` lets the program say it once |
| Take only a value of the same size for a rename | It spares some sound programs, and misses a rename that comes with another type |
| Eight bits for the restore's number | A value that was carried through 256 restores would pass for one that had come back already. It has 23 |

So a refusal leaves a note in a control page, which no restore undoes, and only a `--resume` of the same job after that note overrules it. The note is of one kind of refusal, and does not go into an archive.

## What remains

`phases-share-a-name`. A program that shares a name among phases, without `fdsm_protect_new`, is refused at its first change of phase. The note also refuses a later run that would skip that phase from its last checkpoint.
But a run may end at that very checkpoint before any has passed it. The restart then makes one protection of the name, as a sound program does that is extended (`test_twins.py`).
Recording that the protection had ended does not help: a kill can come before the end, and the sound program ends it too. Refusing every late protection after a restart would end sound jobs.

A refusal for a rename at first let any later `--resume` vouch, even long after the name had been put back, and a second rename then started over with status 0. Now only a run that resumes from the refused
checkpoint vouches, and it notes that for later runs. Ending the leave with that checkpoint was tried first, and ended a vouched job at its next restart.
