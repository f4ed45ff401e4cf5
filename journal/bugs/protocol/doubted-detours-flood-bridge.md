# Others' batches took doubted detours, and flooded a slow bridge

- **Found by:** A shake of the stories.
- **How it showed:** In a split of 132 hosts with one slow bridge, its queue passed half a lease in 7 of 32 shakes. Before the fix for one-way cuts it did in none.
- **Cause:** That fix sends others' batches by the way that worked last, even while it is doubted. In a large split that is the bridge for all, and it is doubted because it is flooded.
- **What failed:** Leaving out doubted relays undid the fix for one-way cuts. Leaving out hops with long round trips left 2 to 5 of 48, since a queue shows there too late.
- **Fix:** A node that is wary takes only sound detours for others. None of 48 shakes then failed.
- **Test:** `Cuts.ASlowBridgeIsNotFloodedEither` under two of those shakes.
- **Cost:** While a node is wary, a race can send others' batches down a dead way, as before.
