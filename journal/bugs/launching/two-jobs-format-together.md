# Two jobs were formatted into one cluster

- **Found by:** A trial under a real Slurm, which started two jobs at once on shared hosts.
- **How it showed:** Some launchers of one job reported to the other's first host. Their folder then had that cluster's id, and never served, even with `--fresh`.
- **Cause:** A report proved only the key and the plan, which two jobs of one user have in common.
- **Fix:** A report also names its Slurm step, its command with its working folder, and its `--dir` (`cluster/founding`). The first host turns others away before anything is written.
  Paths may differ from host to host, so without Slurm they count only once two hosts have the same.
  Putting these into the plan was set aside: a blank host must work out the plan again in a later Slurm job.
- **Test:** `launch.founding`, `test_two_slurm_jobs_are_not_formatted_into_one_cluster` and the next two.
