# A healthy host was declared lost

- **Found by:** A tester of the exchange, and a study of slow machines.
- **How it showed:** A node without ranks was killed, or a host stalled for 300 ms at a time. The next launcher said that the host was lost, and the job restarted, or ended if it did not restore.
- **Cause:** The launcher's lock went with that one node, and the watcher gave it no time to answer. In the second case the launcher dropped the lock itself: it had seen its node stopped at two looks, and took that for one long pause.
- **Fix:** [The watcher asks the host's nodes](../../when-a-host-is-lost.md). A node counts as paused only if it has not run between the looks.
- **Test:** `launch.lost_hosts`, and `HostLoss.*` under seeds.
- **Cost:** See the decision.
