# A start without the data disks gave the cluster a new id

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `cluster up --hosts` ran once while no host's disk was mounted. When they were back, every node refused its
  data. With empty mount points a job started from step 0.
- **Cause:** Blank data folders on every host counted as a new cluster, although `cluster.toml` described one.
- **Fix:** A folder with a description is formatted only with `--fresh`, or while the file `formatting` says that its formatting
  is under way.
- **Test:** `launch.founding`, `test_hosts_that_start_without_*`.
- **Cost:** To use such a folder for a new cluster, give `--fresh` or remove it.
