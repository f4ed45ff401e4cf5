# A copy between processes took a running copy of the cluster for the original

- **Found by:** an independent test of [the fix for one process's handles](../launching/write-goes-to-running-copy.md).
- **How it showed:** `process_vm_writev` to a process that mapped a running copy, with the same addresses in another network, stored to the caller's block.
  A forked child could map such a copy, and its parent's pointers then led there.
- **Cause:** The nameplate that one process shows to another had only the cluster's name, which a copy shares.
- **Fix:** It also has the node's network and folder. If the caller's node shares neither, the caller attaches to the other's node, and compares the two links as it does its own handles.
  If the socket's path leads elsewhere, as from another container, it goes through `/proc/PID/root`, which takes the same permission as the copy.
- **Test:** `NetworksOfTheirOwn` in `client_names`, for both answers.
- **Cost:** In that case alone, each call that the kernel does not serve takes an attachment and two or three calls, and ends the caller if the first shard does not answer for eight leases.
  A forked child cannot map through a node with another network and folder while its parent's node is down.
