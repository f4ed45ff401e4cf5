# Three waits that came with repairs of the keepers

**Found by** independent testers. All three were regressions, and none lost data. The last section is an older wait, which is open.

## Slow disks withdraw a replacement for ever

**How it showed.** Three of six nodes took 0.7 leases a sync, and one of those was retired. With a lease of 500 ms, a dump timed out after 16 leases in 3 of 3 runs; 0.3.0 took 7 to 8 s.
With the default lease it took 71 to 100 s instead of 4, and 18 of 53 seats had moved after 200 s.

**Cause.** Since 0c2546fa, `Reset::only_old_set_can_accept` holds half a lease after the second vote if the leaver has sealed, however slowly. The steward withdraws the record, and tries the same replacement again.

**Fix.** A leaver that was asked for its seal before the record went out proves nothing about the disks since, so that record is awaited.
And a steward withdraws one record for each set of seats. The next try gets so far only if those disks have synced again, so they were slow and not hung.

**Test.** `KnownLimits.ARetirementEndsAlthoughThreeDisks*`, `DisksThatWereSlowToSeal*` and `ARetirementEndsAlthoughTwoAreLate*`, and two planted bugs.

**Cost.** Disks that hang after a slow seal, or at the record of a second try, stop the shard, as in 0.3.0.

## A slow newcomer is still never seated

**How it showed.** One of six nodes took 0.875 s a sync, and another was retired. In 3 of 3 runs, 47 to 49 of 53 seats had moved after 75 s, and the other shards were reset about every 2 s. 0.3.0 took 4 s.
With two slow disks, `fdsm status` also listed running nodes as missing.

**Cause.** Since 8771b50c a move needs the newcomer's seal, and one that comes late counts for the next try. But it counted only while the newcomer had no later record.
A survey, such as `fdsm status` makes, told the unseated newcomer to drop the shard, which stores one. So watching the retirement kept it from ending.

**Fix.** The seal counts for as long as the seats are the same. `spec/seats.pml` now has such seals, which tell only a start of earlier seats about the move.

**Test.** `Keepers.ASlowNewcomerIsSeated*`, and the planted bug `farewell-voids-late-seal`.

## An unsynced opening blocks a start

**How it showed.** A new cluster of seven machines with three nodes each was killed after few writes, and one machine stayed down. Of the 74 shards that had all five keepers, 25 to 62 served.

**Cause.** Since 6845e1a3, a start passes over a machine only if [a keeper has stored an opening](released-seats-exceed-bound.md). `Keeper::note_opening` leaves the first to the next commit, which an idle keeper never makes.

**Fix.** The first opening is synced at once, and before the shard is called whole.

**Test.** `KnownLimits.AShardThatWasNeverWrittenStartsWithoutAMachineToo`.

**Cost.** One more sync on each keeper of a new cluster. Requests do not wait for it.
A survey counts a keeper only after that sync, so a tester found `fdsm status` calling a new cluster on slow disks unavailable just after `fdsm cluster up`.
That now waits for the syncs of its share of the shards (`test_a_new_cluster_on_slow_disks*` in `folders`).
Other ways to start do not, so a status in those two or three syncs still says so. That has no test.

## Two slow disks that stay

**Open,** and older than those three. A move needs the seals of three keepers that stay. If two of the four are slow and the leaver is not, the move is [called off](replacement-waits-for-hung-disks.md) each time.
The shard serves in between, and the retirement ends once either disk is quicker.

To wait for those seals would stop a shard that has three healthy keepers for as long as a sync takes, which the simulator refuses. A move that copies and seals while the old set serves would mend both. It was not built.

**Test.** `KnownLimits.ARetirementEndsAlthoughTwoThatStay*` (`slow-stayers-hold-retirement`).
