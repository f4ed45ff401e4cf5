# An MPI daemon that was lost during a relaunch ended the job

- **Found by:** The developers, with random kills of an MPI model's ranks, `join`s, nodes and daemons. It ended one run of four.
- **How it showed:** `join --launcher` ended with mpirun's 205, although the job had a checkpoint.
- **Cause:** No rank had joined, so the record could not tell. Such a launch passed for a mistyped line unless it was killed.
- **Fix:** Once the line has begun the job, a launch in which no rank joins is a loss, unless it has the status of a refusal.
- **Test:** `launch.relaunch`, which failed before.
- **Cost:** A launcher that breaks for good is tried `--max-restarts` times. In the first launch, such a loss still ends the command.
- **Open:** `abort-is-launched-again`. MPI kills every `join` at an abort, so only the status is left, and 0 or 137 is also that of a launch that was killed.
