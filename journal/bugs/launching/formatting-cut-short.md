# A formatting that was cut short left a folder that never served

- **Found by:** An independent test of the launcher.
- **How it showed:** After a signal in the first moments of `fdsm run`, the same command waited until it gave up, also with
  `--fresh`.
- **Cause:** `cluster.toml` was written first, and nodes that were not yet formatted then started as lost disks.
- **Fix:** A file `formatting` exists until the work is done. Across hosts, formatting has two rounds: no node
  starts until every host has reported that it is formatted, and a host on which no node has started counts as blank.
- **Test:** `launch.founding`, the tests of formattings that were cut short or stopped.
- **Cost:** One more round of reports for a new cluster. Launchers of this version and the last cannot format together.
