# A spare with a slow disk was never seated while a second keeper was away

- **Found by:** An independent test of the fixes to the keepers.
- **How it showed:** With two of seven nodes dead, and a spare whose syncs took 150 ms, some shards stayed on three keepers and were reset
  again and again.
- **Cause:** Such a replacement needs the newcomer's seal, but waited for it no longer than for any straggler. Each retry chose the same
  spare.
- **Fix:** It waits up to half a lease for a newcomer that it cannot do without.
- **Test:** `Keepers.TwoThatAreDeadAreReplacedAlthoughTheSparesHaveSlowDisks`.
- **Cost:** The shard stays closed for that wait.
