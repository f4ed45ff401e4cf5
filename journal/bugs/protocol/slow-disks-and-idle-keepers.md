# Three waits that came with repairs of the keepers

**Found by** independent testers. All three are regressions, and open. None lost data. No fix below has been built.

## Slow disks withdraw a replacement for ever

**How it showed.** Three of six nodes took 0.7 leases a sync, and one of those was retired. With a lease of 500 ms, a dump timed out after 16 leases in 3 of 3 runs; 0.3.0 took 7 to 8 s.
With the default lease it took 71 to 100 s instead of 4, and 18 of 53 seats had moved after 200 s.

**Cause.** Since 0c2546fa, `Reset::only_old_set_can_accept` holds half a lease after the second vote if the leaver has sealed, however slowly. The steward withdraws the record, and tries the same replacement again.

**Test.** `KnownLimits.ARetirementEndsAlthoughThreeDisksAreSlow` (`slow-disks-withdraw-for-ever`), with syncs of two leases. With the withdrawal switched off, its retirement ends. It does not show the late reads.

**To try.** Withdraw only once the leaver has finished a sync that began after the record went out, and double the wait at each withdrawal. Taking the withdrawal out brings back [the wait for hung disks](replacement-waits-for-hung-disks.md).

## A slow newcomer is still never seated

**How it showed.** One of six nodes took 0.875 s a sync, and another was retired. In 3 of 3 runs, 47 to 49 of 53 seats had moved after 75 s, and the other shards were reset about every 2 s. 0.3.0 took 4 s.
With two slow disks, `fdsm status` also listed running nodes as missing.

**Likely cause.** Since 8771b50c, `Reset::lacks_seal_of` needs each newcomer's seal, and a move is called off after half a lease without it. A late seal should count for the next try, through `Keeper::prepared`. Why it does not is unknown.

**Test.** None. In the simulator the retirement ended every time, with 1, 8 or 64 shards and one disk at 0.7 to 2 leases a sync.

**To try.** Trace which condition of `Keeper::prepared` fails on a real node. Let a steward whose leaver works offer the seat again only once the newcomer has sealed.

## An unsynced opening blocks a start

**How it showed.** A new cluster of seven machines with three nodes each was killed after few writes, and one machine stayed down. Of the 74 shards that had all five keepers, 25 to 62 served.

**Cause.** Since 6845e1a3, a start passes over a machine only if [a keeper has stored an opening](released-seats-exceed-bound.md). `Keeper::note_opening` leaves the first to the next commit, which an idle keeper never makes.

**Test.** `KnownLimits.AShardThatWasNeverWrittenStartsWithoutAMachineToo` (`unsynced-opening-blocks-start`). After one write, the same start succeeds.

**To try.** Set `sync_due_` and `opening_ticket` for the first opening too.
