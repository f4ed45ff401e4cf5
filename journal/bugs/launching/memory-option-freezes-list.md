# `--memory` on one host froze the others' host lists

- **Found by:** An independent test of the operator's tools.
- **How it showed:** In a shared folder, one host was started with `--memory` or `--tune`. The other nodes then ignored every add,
  retire and forget.
- **Cause:** A running node refused a `cluster.toml` in which anything but the hosts differed.
- **Fix:** It takes the host list, and leaves those two settings for its next start.
- **Test:** `Config.OnlyTheHostListChangesWhileNodesRun`.
- **Cost:** None.
