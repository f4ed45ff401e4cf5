# A sync waits for a lull

**Found by** reading [the wait for lulls](../../early-saves.md). It was never released.

**How it showed.** After `fdsm_checkpoint_start` between machines, a sync did not return while the node kept exchanging pages. That could last eight leases. Unlocks and the limit on dirty pages wait in the same way.

**Cause.** An extent leaves in several parcels. If a lull ended between them, the debt counted as being paid, so calling it in did nothing, and its other parcels waited for the next lull.

**Fix.** Calling in a debt hurries the background saves, as a recall of their shard already did.

**Test.** `Lulls.SyncDoesNotWaitForOne`, and the planted bug `sync-waits-for-a-lull`.
