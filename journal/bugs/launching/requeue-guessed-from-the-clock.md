# A requeue was guessed from the clock

- **Found by:** An independent tester of the launcher, under a real Slurm.
- **How it showed:** A job that had stopped for its time limit was not requeued after a suspension, a raised limit, an early `--signal`, a restart of the controller, with `SQUEUE_PARTITION` set, or beside a frozen host.
  Nor was it after a preemption with a grace time, or an orderly reboot of the batch host. One that its user had stopped near the limit was requeued. With `SLURM_STDOUTMODE` a finished job had status 1.
- **Cause:** `fdsm batch` saw only status 75, and asked Slurm once whether the limit was near. It took each SIGTERM for a cancellation. Slurm's commands inherited the user's defaults.
- **Fix:** The record keeps who asked for a stop, and launchers pass that on. One function, `judge_requeue`, decides from their news and the controller's view, and its reason is printed. The request is repeated until it is answered.
  A SIGTERM that neither Slurm nor the script has sent is a shutdown. A launcher that has missed the end is not waited for once the others have gone. The defaults are withheld.
- **Test:** `launch.requeues`.
- **Cost:** Slurm's warning cannot be told from a user's `scancel --signal`, so the signal of `--stop-on` requeues within the 18 hours that `--signal` can reach. The record has a new field.
