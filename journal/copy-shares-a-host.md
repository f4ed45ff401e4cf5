# A cluster and a moved copy of it mixed their pages

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** A copy had been moved to other hosts, one of which the original had retired. With both running, each read the other's values, and acknowledged writes were overwritten.
- **Cause:** A copy keeps the id and the key, and the greeting had only node numbers. Differing lists were compared only after two leases.
- **Fix:** The greeting has a digest of the addresses that its sender lists for both ends, and they must agree.
- **Test:** `Transports.ANodeOfAMovedCopy*`.
- **Cost:** A node whose address has changed cannot connect to a host until that has the new list. It was refused after two leases before.
- **Left:** If the two list several hosts in common, and one of those runs a node of each, these two still hear each other until their lists are compared (`copies-share-several-hosts`).
