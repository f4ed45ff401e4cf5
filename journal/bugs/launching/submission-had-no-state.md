# A submission had no state

- **Found by:** An independent tester of the launcher, under a real Slurm.
- **How it showed:** `--fresh` erased days of work again: in each member of a chain, after a requeue onto blank hosts, and after a requeue of a job that had inherited `SLURM_RESTART_COUNT` from the job that submitted it.
  A chain's spare member ran the finished job again on other hosts. A chain ran on after `fdsm stop`, and so did a job whose batch host rebooted before the stop was saved.
  A submission with another `--input` went on from the last one's checkpoint, and ended with 0 and a wrong result.
- **Cause:** Only the job record knew what a batch job had done, and only by Slurm's job number and a variable. Blank hosts have no record, and each member of a chain has a number of its own.
  The digest of a submission left its standard input out.
- **Fix:** A chain is one batch job, under its array's number, and the count of requeues comes from the controller. `fdsm batch` keeps a note of each submission's stage: unsaved, saved, stopped or finished.
  Once work is saved, a later start has no `--fresh`. The last two stages run nothing. The record keeps who asked for a stop, in case the script's host is lost first. Standard input is in the digest.
  Turning a spent `--fresh` into `--continue` was set aside: another submission may have used the folder meanwhile, and its checkpoint would be taken. So was a status of 0 for every finished submission, since a script that skips its finished runs would then skip one too many.
- **Test:** `launch.submissions`.
- **Cost:** One small note stays for each submission. A requeued start asks the controller once on each host.
