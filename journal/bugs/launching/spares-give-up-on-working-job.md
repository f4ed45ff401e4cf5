# Hosts gave up on a suspended launcher while the job made steps

- **Found by:** A review of the launcher's latest changes against 0.2.0.
- **How it showed:** One launcher was suspended past `--give-up-after`. All spares gave up and stopped their nodes, which can end the job.
- **Cause:** Each launcher judged the job's progress by its own node's barriers. A spare has none, nor has a job that makes no such calls.
- **Fix:** A launcher's pulse says whether any of its ranks is at work, that is, not in the same call as at the last look. If none of
  the living has such a rank, the suspended launcher's nodes are asked whether barriers or faults have risen. `join` shares the rule.
- **Test:** `launch.suspension`.
- **Cost:** While a launcher is suspended, each other one asks up to eight of its nodes once a pulse. The first version also asked while the cluster did not serve, and so pestered dead hosts.
