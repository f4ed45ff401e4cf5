# One-way cuts of one host delay others for more than 2 s (open)

- **Found by:** The simulator's seed 11691 with 48 hosts, which was late by 14 ms and no longer replays.
- **How it showed:** Of 64 simulated hosts, a page's steward and owner can send to only one, and hear only another. Eight stores to the page took 2.03 and 2.26 s in 2 of 209 runs, with a lease of 1.5 s.
- **Cause:** In the first seed, the cuts were found in turn. In a later run, the host found ways to its keepers and was renewed, but one tenant had found none to it and asked for a reset.
  The host's release did not come, so the reset waited a lease from that renewal. 3 of 3,200 runs were late, by up to 0.5 s.
- **Fix:** None was tried.
- **Test:** `KnownWaits.OneWayCutsOfOneHostCostOneFailure`, expected to fail. It tries seeds until one is late, since any change of the protocol changes what a seed does.
- **Cost:** None.
