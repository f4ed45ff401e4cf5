# A write went to another cluster whose socket lay beside its own

- **Found by:** an independent test of the library and the bindings.
- **How it showed:** A container was given one node's folder of each of two clusters, under one parent. While its program held a lock
  of the first, a write to the second was confirmed and made in the first.
- **Cause:** The library took the folder two levels above a socket for its cluster, and sent the write by way of the lock's node.
- **Fix:** The node's welcome names its cluster, by id and by the first host's address and port, in which a copy that runs beside it differs.
  A loopback address counts with its network namespace. A copy with the same other address has [its own entry](write-goes-to-running-copy.md).
  Nodes are told apart by number. Forked children and `process_vm_readv` use the same name. The folder's inode was tried first, but a second test showed the
  converse: two nodes of one cluster with a folder each were strangers, so a sync on one saved nothing of the mapping on the other.
- **Test:** `Handles.OfTwoClustersStayApartAlthoughTheirSocketsLieSideBySide`, `client_names`.
- **Cost:** The welcome is 16 bytes longer.
