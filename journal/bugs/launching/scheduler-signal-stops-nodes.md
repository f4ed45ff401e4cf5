# SIGTERM to all of a job's processes stopped its nodes at once

- **Found by:** A search for relatives of the crash by SIGUSR1.
- **How it showed:** Ranks that would have taken a last checkpoint were lost with their nodes.
- **Cause:** A node stopped on any SIGTERM, and a scheduler may send one to every process of a step.
- **Fix:** A launcher's node waits a second after a SIGTERM from anybody else. If its launcher has been told to stop too, it says
  so, and the node stays until the launcher stops it.
- **Test:** `launch.endings`, `test_nodes_stay_*`.
- **Cost:** `kill` or `cluster down` stops a node of a running `fdsm run` a second later.
