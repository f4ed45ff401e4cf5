# A host whose TCP arrives only in bursts delays healthy ones

**Found by** the story of [a lossy host](lossy-host.md), with its datagrams let through. **Still open** (`bursty-host-stalls-others`).

**How it shows.** The host hears everything once in 1.1 s, and others' writes wait up to 2.2 s. At 1.3 s they mostly wait up to 2.5 s, and once 5.7 s.

**Cause.** Each burst renews its lease, so it stays an owner. A write needs one burst to reach it, and the answers to its save need another.

**Tried.** The host stood aside when the echoes of most of its peers were late.

| when | longest wait, at 1.1 s and at 1.3 s | a host that only goes deaf once or twice, for 0.6 or 0.9 s |
| --- | --- | --- |
| At the first stall | 0.85 s, 1.05 s | A single stall had its shard reset. Two of 0.6 s fenced a lock's holder |
| At the second | 1.95 s, 2.47 s | Two stalls had its shard reset |

The second misses the bound. The first meets it by fencing for stalls far shorter than a lease, which TCP has after any brief outage. Both would also stop a node that has lost most of its peers but
still reaches three keepers. Neither was kept.

**Test.** `PacketLoss.NorDoesItIfItsDatagramsPass`, which is expected to fail.
