# A page's writers waited for good after a short pause of a reader

**Found by** the simulator, in 3 of 888,000 seeds, and by two independent testers on real nodes, within 4 to 14 pauses.

**How it showed.** A node that read by the keepers' lists was paused for about a lease. Atomics on healthy nodes then never returned, and status said healthy.

**Cause.** One or two keepers had raised the reader's floor, which is no eviction. Their next list ended its read tenancies, with no reset. `Coherence::forfeit` erased the pages with the invalidations that it had put off. The owner never asked again, and keepers do not evict a live reader.

**Fix.** Two rules, of which either ends the wait. A tenancy that ends answers every invalidation and relay that it has put off. And an owner repeats an invalidation to each reader that it hears, after half a lease and then ever more seldom.

**Other waits for a message that may be dropped.** A writer's tenancy ends only with a reset, which makes every tenant ask again. So only what a mere reader keeps for others matters:

| what a reader keeps | when its tenancy ends |
| --- | --- |
| Invalidations that it has put off | Now answered |
| Its part in a delegate's answer | Answered likewise. The owner also asks each reader directly after a sixth of a lease |
| Copies that it is to relay | Now refused. The reader that waits also asks the owner again after a third of a lease |
| Imports | Ended, with word to the owner |
| Pulls | It stays in the copy set, and answers the next invalidation at once |
| Parked requests, bundles of a delegate, a steward's early requests | Only writers have them |

**Test.** `PutOffInvalidations.*`, with the planted bugs `put-off-invalidation-dropped` and `invalidation-not-repeated`.

**Cost.** None without a late reader.
