# A batch job went on unasked with other input files

- **Found by:** The list of known bugs.
- **How it showed:** A job was cancelled, its namelist was edited, and it was submitted again. It went on from the old checkpoint, with status 0. So did a requeue, a unit and a restart.
- **Cause:** Nothing compared files, since [the launcher's guesses](../../continue-only-when-asked.md) had been removed. Those watched nearby folders, and could not tell who had read or written a file.
- **Fix:** Under `fdsm batch`, the library reports each file that a rank opens. Rank 0's launcher notes a digest of those that are only read, and drops any that has changed by the time all ranks have gone. A difference after that is therefore not the job's work. It refuses a new submission that has no `--continue`, as another environment does.
- **Not chosen:** Requiring `--continue` of each submission. That ends the manual's way of going on.
- **Built, and taken back:** The same check at a restart, a requeue and a unit's start, and for changes while the job ran. It ended sound jobs that 0.3.0 had run unattended: one whose output a rank on another host writes, one whose steering file was edited, and one whose script rewrites a file at each start.
- **Why those cannot be exact:** A job reads a file once, somebody changes it, and the job is requeued. If the file has the last step to run, the job must go on. If it has the time step, it must not. `archive.going_on.inputs` runs both, and the launcher sees the same calls.
- **Test:** `launch.submissions`, which failed before. `archive.strangers` has a steering file.
- **Cost:** A few system calls for each open, and one more reading of each input, under `fdsm batch` only. A file that has been copied anew is read again before a new submission starts.
- **Since:** [Inputs are compared before every attempt](../../inputs-before-every-attempt.md), on every host. That entry says what is left of `unseen-input-changes`.
