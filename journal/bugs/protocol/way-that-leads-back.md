# Two hosts took each other for the way to a third

Status: fixed.

**Found by** the simulator: one of 200,000 new seeds. Only one host could reach the steward, and a healthy one waited 2.9 s.

**Cause.** Host 4 had found the bridge, and host 3 went through host 4. A trial of host 4's through host 3 came back to it, went over the bridge, and was echoed. That way then looked sound, and was cheaper.
The two passed every batch back and forth until its detours were used up, found the bridge again, and soon repeated the mistake.

**Fix.** A node drops its own batch if that comes back to it. `Cuts.TwoHostsDoNotTakeEachOtherForTheWayToAThird` tells the story.
`KnownWaits.OneWayCutsOfOneHostCostOneFailure` was late in 1 of 200 seeds before, where two batches had come back so, and is in none of 1,000 now.

Two other seeds of those 200,000 were faults of the checkers.

| the checker said | what it had missed |
| --- | --- |
| A rank was not asked about its copies | It was asked to take them again, since a request for a lock was still on its way. The checker now demands a check after the last taking |
| A calm node stalled for 0.193 s | Random advice had kept three pages for 50 ms each. One was counted as 25 ms, because a second rival came just before its end |
