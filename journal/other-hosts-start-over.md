# A job on other hosts' own disks silently started over

- **Found by:** The project's own list of limits; an independent tester of the launcher showed it.
- **How it showed:** Under Slurm with node-local folders, a requeue on other hosts began at step 0.
- **Cause:** Blank hosts have nobody to ask.
- **Fix:** The first host leaves a note beside the key file until the job has finished. Blank hosts that find one for their job,
  with other hosts in it, refuse and name those. A new cluster under Slurm always says that it starts from the beginning, which is
  all that hosts without a shared key folder get. Slurm was imitated by its environment.
- **Test:** `launch.elsewhere`; the rest is the known issue `other-hosts-start-over-without-shared-key-folder`.
- **Cost:** A small file for each unfinished job.
