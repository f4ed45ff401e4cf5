# A load or store that needs two pages starved behind other nodes' writes

Status: fixed, by [holds that grow](#holds-that-grow).

- **Found by:** an independent test of [the fix for writes on the same node](load-of-two-pages-starved.md). 0.2.0 has it too.
- **How it showed:** Two processes each wrote a page in a loop, with or without locks, and syncs took 10 ms or more. A load of 8 bytes
  across both pages, on a third node, waited until they stopped. So did a store.
- **Cause:** A node kept the lower page beyond 20 ms only if it had itself hidden a page for a save. And it kept a writable one that long
  only against operations, while a holder on another node asks for the page itself.
- **Fix:** A node also holds longer for a lease after it has seen the miss: a hold ran out while a thread needed the page, and a higher page
  that was awaited then has come since. A writable page is kept against all of other nodes' requests, but still not against recalls and checkpoints.
  A reader keeps a copy for at most a quarter of a lease more, since its owner would evict it after half of one.
  Only the lengths of holds change. Holding longer always was rejected: every node with a thread that waits for a failed shard would keep a healthy page.
- **Test:** `KnownWaits.WritesOnOtherNodesStarveNo*TwoPages` fail without it. The reader's bound comes from reading `Invalidation::evict_silent`; no scenario reached an eviction without it.
  On real processes the slowest single load or store took 0.3, 0.5 and 1.6 s with syncs of 10, 30 and 100 ms.
- **Cost:** Requests for the lower page wait for such an instruction. With four nodes that store across both pages without a pause, and syncs of 30 ms,
  the lower page took a third as many writes as the higher, and the slowest took 0.6 s.
- **What that left:** The hold is bounded, so the instruction can starve where the higher page takes longer than that to come.
  `KnownWaits.WritesOnVerySlowDisksStarveNoLoadOfTwoPages` shows it, with syncs of nearly a lease; at 0.7 of one the load still ended. A much longer hold would have healthy readers evicted.
- **A queue is enough:** An independent test of this fix measured these on real processes. The first starved before the fix too.
  - 12 nodes, one writer of the lower page, seven storers of the higher: with syncs of 30 ms, one load waited for the whole run of 8.5 s. With 60 ms it waited 9.3 s, and with 10 ms 0.87 s.
  - 36 nodes, 32 that store across both pages, three writers of the higher and one of the lower, syncs of 30 ms: 12.9 s, against 16.6 s before.
  - 20 that store across both pages, syncs of 5 ms: 3.5 s, against 7.2 s before.

  The likely causes are the bound on the hold, and that `patient_until_` lasts a lease, which is less than a round of the lower page's queue. No fix was built, and no test has such a queue.
- **Cost of 7b934e1, by that test:** A bystander's longest wait on the lower page grew by up to four times, from 0.38 to 1.56 s. The longest of all was 1.97 s, against 1.38 s.
  Loops that only alternate between two pages count as `circling_` too: in 2 of 7 such setups a bystander's writes fell, from 67 to 11 and from 129 to 11.

## Holds that grow

- **Cause:** Any fixed bound loses to a page that takes longer. And the node forgot a miss after a lease, which can be less than the lower page takes to come back.
- **Fix:** `coherence/misses` remembers each page's miss until that page is back. The next hold is twice the higher page's wait, but at most a lease or twice the last hold.
  The fear of eviction was wrong: keepers evict only a reader whose lease has run out.
- **Test:** `KnownWaits.WritesOnVerySlowDisks*` and `KnownWaits.QueuesAtBothPages*`, with the planted bug `missed-hold-never-grows`.
- **Cost:** Others wait at the lower page for as long as the higher takes. If that stops coming, they wait for the hold that has been reached.
