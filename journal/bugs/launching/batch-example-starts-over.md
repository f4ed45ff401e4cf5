# The example batch script started over when it was submitted again

- **Found by:** An independent test of the launcher, by reading.
- **How it showed:** After a time limit, a new submission began at step 0. Where Slurm signals only the tasks, the launchers never
  got SIGTERM.
- **Cause:** The folder was named after the Slurm job, and each task was a shell that passed no signal on.
- **Fix:** The folder is named after the command, and the launcher is the task. The systemd example waits for an address, and
  gives a stop more time. Slurm was imitated, and systemd was not run.
- **Test:** `launch.slurm`, `test_the_example_script_*`.
- **Cost:** None.
