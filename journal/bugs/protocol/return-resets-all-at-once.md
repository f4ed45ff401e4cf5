# A keeper's return to a full block stalled the healthy nodes

**Found by** an independent test of keepers and disks.

**How it showed.** A killed node came back to five with 16G to 64G written. Writes on the others waited 3 to 5 s.

**Cause.** A reset goes through all its shard's versions, on the node's one thread. Up to 256 ran at once, and each phase of all of them fell in one turn.

**Fix.** A reset of a shard that still serves, for a keeper's return or replacement, waits while the node's other resets have 32,768 versions between them.
Resets that a failure or a restore needs do not wait. Choosing versions now sorts each once, and not once for each time that a report names it.

**Test.** `Resets.KeeperThatReturnsHasOnlyAFewFullShardsResetAtOnce`.

**Cost.** A full block takes some seconds longer to be healthy again.

**Not done.** A death still resets at once every shard in which the node wrote. With 64G written, and five nodes on four busy cores, a write waited
2.0 s after the death of a node that had written a fifth of the shards, and 5.3 s after one that had written all. Pacing those too would need keepers to know
which shards someone waits for.
