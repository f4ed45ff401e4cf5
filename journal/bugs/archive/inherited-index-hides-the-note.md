# An inherited array index hid an unfinished job from `run` and `join`

- **Found by:** A lead of an independent tester of the launcher, which had been fixed only for `fdsm batch`.
- **How it showed:** A member of an array submitted a job. Submitted again by hand, on blank disks, that job began at step 0.
- **Cause:** Slurm passes the submitter's `SLURM_ARRAY_TASK_ID` on, and the notes are found by it.
- **Fix:** If the controller says that the job is in no array, its notes are written and read both with the index and without.
- **Not chosen:** Ignoring such an index. The program may read it, so two members' jobs in one folder would take each other's checkpoint. The release's notes have it too.
- **Test:** `archive.going_on.notes`.
- **Cost:** Where the variable is set, each launcher of `fdsm run`, and rank 0 of `fdsm join`, asks the controller once.
