# Stores were not served in turn

**Found by** a review of the documents against the promises, and by `fdsm bench stores`. **Partly fixed** (`store-served-out-of-turn`).

**How it showed.** A write that came after a store took effect before it. And of 150 writers of one page, 6 to 17 in a run were passed twice, and up to 117 on a busy machine.

**Cause.** An owner applied all waiting writes and atomics with one save, wherever they stood in its queue. And a page waits only 20 ms for a thread that has no processor, which then needs another turn.

**Fix.** A save takes only the operations that stand before the next store.

**Test.** `KnownWaits.StoreIsServedBeforeALaterWrite`, which failed before.

**Cost.** Where stores and calls alternate on one page, each group of calls needs a save of its own, so a round can take twice as long. Pages with only one kind are as before.

**Still open:** the thread that misses its turn (`KnownWaits.StoreKeepsItsTurn*`). Waiting longer lets a stopped process hold up every other writer. Putting a writer first whose
turn changed nothing would let one that keeps storing the same value, as on a spin lock, starve the rest.

**Tried, and taken back.** The page waited up to half a lease for a thread whose `stat` file said that it was runnable. That passed in the simulator. With real nodes, `fdsm bench stores -n 72` on four busy cores
passed 9 and 2 writers twice, against 3 and 1 without it. And one `SCHED_IDLE` writer on a crowded core made healthy writers wait 0.66 s, against 0.03 s.

The test used to pause its thread before the fault, so no fix could have passed it. It now waits for the request.
