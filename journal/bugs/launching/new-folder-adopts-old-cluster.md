# A new folder adopted the last job's cluster

- **Found by:** An independent test of the launcher.
- **How it showed:** With a new `--dir` for each job, one node that was slow to stop gave its id to the next job's blank hosts.
  They never served.
- **Cause:** One answer with the same plan was enough to join, and the plan cannot include the folder, because hosts may name
  theirs differently.
- **Fix:** Nodes report their folder. A blank host joins only if half of the hosts run the cluster, its own path ends as all of
  theirs do, and their path does not hold its data. Otherwise it goes on waiting to format.
- **Test:** `launch.founding`, `test_new_folders_*`.
- **Cost:** A field in the nodes' report. A replacement host with a `--dir` unlike the others' needs a copy of `cluster.toml`.
