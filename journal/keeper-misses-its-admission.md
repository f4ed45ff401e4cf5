# A keeper that had caught up did not count

- **Found by:** The simulator, in seed 7489790: "three healthy keepers did not serve".
- **How it shows:** After a storm, only a requester and three keepers that have caught up are healed. The shard waits until another keeper is back. Nothing is lost.
- **Cause, in part:** One of the three had restarted on an old disk, and led the reset that admitted it. Disks filled up in the middle of that reset. Its `Open` names it as admitted,
  but at the end of the trace it still has `counts false`. Why it did not take its own `Open` was not traced.
- **Why it is open:** Counting a keeper on other evidence changes what a quorum is, and a mistake there loses data. No fix was built.
- **Test:** `keeper-misses-its-admission` replays the seed. If a change to the engine makes it pass, look for that message in a million seeds before taking the bug for gone.

Seed 7193306 ends with the same message. There a replacement that was sealed 0.5 s after the healing unseated one of the three, and was cut short: that is `replacement-cut-short-waits`.
