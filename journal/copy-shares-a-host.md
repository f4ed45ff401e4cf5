# A cluster and a moved copy of it mixed their pages

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** A copy had been moved to other hosts, one of which the original had retired. With both running, each read the other's values, and acknowledged writes were overwritten.
- **Cause:** A copy keeps the id and the key, and the greeting had only node numbers. Differing lists were compared only after two leases.
- **Fix:** The greeting has a digest of the addresses that its sender lists for both ends, and they must agree.
- **Test:** `Transports.ANodeOfAMovedCopy*`.
- **Cost:** A node whose address has changed cannot connect to a host until that has the new list. It was refused after two leases before.

## They still mixed on hosts that both list

- **Found by:** A reading of that fix.
- **How it showed:** Where the two list several hosts in common, the greetings of two nodes there agree. A node of the copy read the original's values and wrote over them.
- **Cause:** A peer was heard until its list had been shown to differ, which took two leases, and then only the entries that differed were refused.
- **Fix:** A start of a peer is heard only once its list has agreed with this node's: by its digest, or else entry by entry, as far as both lists go. This holds for
  relayed batches too. A start that has agreed stays known, so an address that is changed in a running cluster splits nothing.
- **Tests:** `Finding.ANodeOfAMovedCopy*`, which replaces a test of the transport alone, and `Finding.ANodeWhoseListIsOnlyNewer*`.
- **Cost:** While a host that was added or marked is spreading, two nodes that first meet lose their first batch. While lists have different addresses under one number,
  nodes that have not met since one of them started wait until the lists agree. Before, only that number was refused.
- A copy whose list has the same addresses is no moved one. Its nodes count as the original's with other disks: see [diverged-copy-takes-over](diverged-copy-takes-over.md).
