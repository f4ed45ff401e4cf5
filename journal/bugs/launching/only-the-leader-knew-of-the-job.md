# Only the leader knew of an unfinished job

- **Found by:** An independent test of `--continue`, by reading.
- **How it showed:** Each host had its own `--dir` path. Host 0 was lost, and later all disks were cleaned. `--continue` began at step 0.
- **Cause:** One note held the leader's path, and only the next leader's opinion counted. Two jobs whose folders had the same name also shared that note.
- **Fix:** Every host leaves a note under its own path, with its host name taken out. Any host that knows of missing work tells the leader before it answers the roll.
  When it ended the run itself, hosts that were a moment late never heard why.
  Matching by the folder's name alone was set aside: it refuses the second member of an ensemble.
- **Test:** `launch.elsewhere`, `test_nor_if_the_first_host_had_been_lost` and the next two.
- **Cost:** A host that misses the job's end leaves its note. If no other host has that path, the same job needs `--fresh` once after all disks are cleaned.
