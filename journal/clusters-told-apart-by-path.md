# A write went to another cluster whose socket lay beside its own

- **Found by:** an independent tester of the library and the bindings.
- **How it showed:** A container was given one node's folder of each of two clusters, under one parent. While its program held a lock
  of the first, a write to the second was confirmed and made in the first.
- **Cause:** The library took the folder two levels above a socket for its cluster, and sent the write by way of the lock's node.
- **Fix:** The node names its cluster's folder, by device and inode, in its welcome. Nodes are told apart by number. Forked children and
  `process_vm_readv` use the same name.
- **Test:** `Handles.OfTwoClustersStayApartAlthoughTheirSocketsLieSideBySide`.
- **Cost:** The welcome is 16 bytes longer.
