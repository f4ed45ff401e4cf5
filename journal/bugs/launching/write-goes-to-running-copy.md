# A write went to a running copy of the cluster

- **Found by:** an independent test of [the fix for clusters side by side](clusters-told-apart-by-path.md).
- **How it showed:** A stopped cluster was copied, and the copy ran with the same addresses in another network namespace. A process had a handle on each.
  While it held a lock of the first, its write to the second was confirmed and made in the first.
- **Cause:** The library knew a cluster by its id and first address. Nothing that is stored can do better: a node of the original, in a container with a folder of
  its own, looks just like a node of the copy.
- **Fix:** Two nodes with one name are of one cluster if they share a network namespace or a folder. Otherwise the library asks both for the first shard's view
  when the second link opens (`client/namesakes`). The same steward means one cluster. Another start, between two answers with the same one, means two.
- **Test:** `NetworksOfTheirOwn` in `client_names`, for both answers.
- **Cost:** In that case alone, attaching takes two or three calls, and fails if the first shard does not answer. The welcome is 24 bytes longer.
- **Later:** Between processes the name still decided: see [process-vm-takes-copy-for-original.md](../library/process-vm-takes-copy-for-original.md).
