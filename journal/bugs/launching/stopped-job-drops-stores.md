# A stopped job's nodes left too early

- **Found by:** An independent test of the launcher.
- **How it showed:** After SIGTERM, a rank that stored its state and exited with 0 lost a fifth of it. With three spares, the
  ranks could not take a last checkpoint.
- **Cause:** The launcher stopped its nodes as soon as its own ranks had gone, without saving, and told the other hosts to end the
  attempt.
- **Fix:** `launch/departure`: at every end, a host says that it is going, gives its ranks their time, saves its nodes' stores,
  says so, and stays until the hosts that are going have said so too. A spare waits the ranks' whole 10 s for them to begin.
- **Test:** `launch.endings`.
- **Cost:** A host that is stopped alone leaves about a lease later, and a spare 10 s later. A second signal cuts that short.
