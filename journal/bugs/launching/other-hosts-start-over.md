# A job on other hosts' own disks silently started over

Status: narrowed by [continue-only-when-asked.md](../../continue-only-when-asked.md). Blank hosts that the user lists, and that see no note, still start from step 0.

- **Found by:** The project's own list of limits; an independent test of the launcher showed it.
- **How it showed:** Under Slurm with node-local folders, a requeue on other hosts began at step 0.
- **Cause:** Blank hosts have nobody to ask.
- **Fix:** The first host leaves a note beside the key file until the job has finished. Blank hosts that find one for their job,
  with other hosts in it, refuse and name those. A requeued job that finds no work is also refused where the lack of a note proves nothing: the key's folder is
  on no network file system, no other host has written there, and this host has missed one of the job's tries. A job that is submitted
  anew on hosts that share nothing with the old ones has the same command, environment and disks as a first run, so no rule can refuse one and not the other. It
  says that it starts from the beginning. Slurm was imitated by its environment.
  Hosts with a key on each one's own disk, or in a read-only folder, often do share the working folder. The notes now go there if it is on a network
  file system. With nothing shared, the only other rule is to refuse every first run under Slurm that lacks `--fresh` or `--resume`, and that is the line that 0.2.0 documents.
- **Test:** `launch.elsewhere`; the rest is the known issue `other-hosts-start-over-without-shared-key-folder`.
- **Cost:** A small file for each unfinished job. Without a shared key folder, a job that is requeued before it has begun needs `--resume`.
