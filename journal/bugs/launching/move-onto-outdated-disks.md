# A cluster moved back onto outdated local disks

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A shared folder had each `node-I/data` linked to a local disk. After three allocations that each changed two hosts,
  the first hosts came again, and counters had lost acknowledged additions. The cluster said healthy throughout.
- **Cause:** That `node-I` exists was taken to mean that its data is shared. Moved nodes started blank, and later took up what they had left behind.
- **Fix:** The cluster moves only if each moving node's data lies in the shared folder itself, or is there on a network file system.
  Letting two such nodes move was set aside: a second move before they have caught up can leave a page with no copy.
- **Test:** `launch.hosts`, `test_nodes_do_not_move_away_from_their_disks`.
- **Cost:** With such links, hosts are replaced by `cluster add` and `cluster retire`.

The refusal at first also stopped `run --fresh` on hosts that are all new, which needs no data: blank founders draw another id, so the disks left behind are
another cluster's. That is allowed again, where the founders are the whole cluster (`launch.moves`, `test_with_fresh_*`).
