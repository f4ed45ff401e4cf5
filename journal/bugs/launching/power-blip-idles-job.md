# A power blip leaves a batch job idle

- **Found by:** An independent tester of the launcher, under a real Slurm.
- **How it showed:** All hosts lost power, and all but the batch host were back before Slurm missed them. The job stayed RUNNING, with no process.
- **Cause:** With `--no-kill`, only a launcher has such a job requeued, and none is left.
- **Fix:** None. Nothing in the allocation can act, and each way outside it failed under a real Slurm 22.05, on six hosts.
- **Test:** `power-blip-idles-job`, which is expected to fail.

| tried | result |
| --- | --- |
| The script without `--no-kill` | The blip requeues the job. But so does the loss of any one host, which the job is promised to go on without |
| `strigger --down` on the job | Refused to an ordinary user |
| A second job that requeues the first, and whose start the first keeps putting off | It works if the site has a free host. If not, it waits behind the idle job itself. It also doubles the user's submissions |
