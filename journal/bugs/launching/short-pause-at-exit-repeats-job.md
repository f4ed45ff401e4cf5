# A short pause at a rank's exit repeated the whole job

- **Found by:** A tester of limits. A starved host at full size had shown it once.
- **How it showed:** All ranks had detached. One node was stopped for 1.1 s while its rank exited, and the job ran again from its last checkpoint.
- **Cause:** The launcher took a paused node for a lost one when it wanted that rank's last stores saved.
- **Fix:** It waits, until the node runs or the keepers end the attempt, and at most for a job's longest patience.
- **Test:** `launch.lost_hosts`: `test_a_rank_exits_while_its_node_is_paused`.
- **Cost:** A node that never runs again is given up later.
