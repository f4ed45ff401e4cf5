# A power blip leaves a batch job idle

- **Found by:** An independent tester of the launcher, under a real Slurm.
- **How it showed:** All hosts lost power, and all but the batch host were back before Slurm missed them. The job stayed RUNNING, with no process.
- **Cause:** With `--no-kill`, only a launcher has such a job requeued, and none is left.
- **Fix:** None. Nothing in the allocation can act. Three ways were weighed, and none was built. Without `--no-kill`, each lost host would send the job through the queue.
  Triggers are for Slurm's own user. A second job that watches the first needs allocations of its own, on the user's account.
- **Test:** `power-blip-idles-job`, which is expected to fail.
