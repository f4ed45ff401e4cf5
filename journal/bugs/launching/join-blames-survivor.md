# A killed rank's peer got the blame

- **Found by:** A tester who ran the older scripts again.
- **How it showed:** Under `join --launcher` a rank was killed, and its peer exited with an error. If the killed rank's `join` was 0.3 s late, the job ended with that error and no restart.
- **Cause:** Once an attempt had ended, the node called every rank a bystander, so the kill passed for its own fencing.
- **Fix:** The node notes whether a rank died before it would have ended it. A rank that was killed so is a loss, which outranks the peer's error. One that crashed stays a bystander, since a loss can make any rank crash.
- **Test:** `launch.lost_hosts`: `test_a_killed_rank_counts_although_its_peer_has_ended_the_attempt_first`.
- **Cost:** One more field in the node's report on a rank.
