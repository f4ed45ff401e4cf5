# A keeper that had caught up did not count

Status: closed. [The checker was wrong](#closed-the-checker-was-wrong).

- **Found by:** The simulator, in seed 7489790: "three healthy keepers did not serve".
- **How it shows:** After a storm, only a requester and three keepers that have caught up are healed. The shard waits until another keeper is back. Nothing is lost.
- **Cause, in part:** One of the three had restarted on an old disk, and led the reset that admitted it. Disks filled up in the middle of that reset. Its `Open` names it as admitted,
  but at the end of the trace it still has `counts false`. Why it did not take its own `Open` was not traced.
- **Why it is open:** Counting a keeper on other evidence changes what a quorum is, and a mistake there loses data. No fix was built.
- **Test:** `keeper-misses-its-admission` replays the seed. If a change to the engine makes it pass, look for that message in a million seeds before taking the bug for gone.

Seed 7193306 ends with the same message. There a replacement that was sealed 0.5 s after the healing unseated one of the three, and was cut short: that is `replacement-cut-short-waits`.

## Closed: the checker was wrong

The steward's disk was full, so `Reset::remind` rightly skipped its own `Open`, and it was never admitted. The simulator counted it as caught up because it had
*sent* an `Open` that named it. So only two of the three were healthy. The checker now takes that evidence only from a batch that says its sender can keep, which is
the condition that `remind` tests. `Witness.DoesNotCountASteward*` replaces the test that replayed the seed.

Two other false alarms went with it:

- Seed 8271635. `writers_seated` counted seatings that were begun and `replacements` those that were completed, so their difference could wrap, or hide a real lapse. Both now count in `Reset::open`.
- `long-round-counts-as-stall`. A round at one page takes a turn of each writer, so the bound for calm weather now allows 5 ms a host. It is as it was up to 35 hosts, but for time that random advice has asked for.
  A bound of 2 to 5 ms a host, by each seed's own delays, was tried and taken back. It failed 1 of 700 calm seeds on 70 hosts, whose page changed hands steadily, every 2.2 ms, throughout a wait of 0.189 s.
