# Hosts' own disks revived a replaced run, or began one again

- **Found by:** Independent testers of the launcher.
- **How it showed:** A run that `--fresh` had replaced on other hosts went on when Slurm gave its hosts again, and gave its own result. A requeued `--fresh`, and a branch with no archive of its own, started over on blank hosts.
- **Cause:** Only blank hosts read the note of unfinished work, and `--fresh` and `--from` excused them.
- **Fix:** A second note names the cluster that the job last ran on. It outlasts the finish, since the old folders do. Every start reads it. It is written when ranks start, so a refused start no longer makes a sound cluster look left over. `--fresh` does not pass its own batch job's note, and only a job's own archive excuses missing work.
- **Test:** `archive.going_on.notes`.
- **Cost:** One small file stays for each job on own disks. Two experiments with one command, working folder and `--dir`, on two sets of hosts, now need different folders.
