# The last founder formatted a new cluster over the running one

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Four of five founders had been retired. The fifth lost its disk, and `cluster up` wrote a new id to the
  shared `cluster.toml`, after which all other nodes refused their data.
- **Cause:** Only working founders were asked whether they were blank, and there were none.
- **Fix:** A cluster whose host list has changed is never formatted again, unless it has no disks, has stopped and is given
  `--fresh`. A blank founder catches up like an added host.
- **Test:** `launch.founding`, `test_the_last_founder_*`.
- **Cost:** None.
