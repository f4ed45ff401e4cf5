# A call on another cluster confirmed stores that were not saved

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** An independent test of the library.
- **How it showed:** A process mapped one cluster and stored. A sync and an unlock on its handle of a second cluster succeeded. The mapping's node was killed, and the store was gone. 0.2.0 did the same.
- **Cause:** The library saved through the mapping's link only for handles of the mapping's own cluster.
- **Fix:** It does so for any handle, before a sync, write, atomic, put, unlock, checkpoint or detach. A program that copies from one cluster to another only waits for its own node's saves,
  and one that has lost the mapping's node or its lease is ended anyway.
- **Left as it was:** Stores whose detach has failed are awaited only by handles of their own cluster. The program was told of that failure, and must be able to go on with another cluster if the first is gone.
  An independent test lost stores that way: `failed-detach-then-another-cluster`.
- **Test:** `Handles.OneOnAnotherClusterSavesTheStoresToo`.
- **Cost:** Each such call makes one more request, to the mapping's node, and waits until that node's stores are saved.
