# A checkpoint waits for a shard that nobody uses

Status: open, as `checkpoint-waits-for-unused-shard`: see [waits-with-a-healthy-majority.md](../../waits-with-a-healthy-majority.md).

**Found by** a review of the documents against the promises. **Still open** (`checkpoint-waits-for-unused-shard`), and no fix keeps the other promises.

**How it shows.** While processes outside a job may write, three keepers of any one shard are away, and a checkpoint waits until one is back.

**Cause.** The checkpoint's node cannot tell three hosts that have stopped from three that are cut off and still serve their shard, as they must. Nor can it know whether they have begun to use it.
If it went on, a write there could be acknowledged just before the checkpoint or just after it. Every node would have the same messages in both cases, but a restore must keep the one and undo the other.

**Tried.** The flush gave up silent nodes after half a lease, and the commit did not wait for every shard to hear of it. The checkpoint ended. But a write that began after it survived the restore.

Noting each shard's first use in the job record would avoid that, and was not built. A page's first write would then depend on the first shard's keepers too, and not only on its own.

**Test.** `KnownIssues.ACheckpointDoesNotWaitForAnUnusedShard` is expected to fail. `KnownIssues.ACheckpointHasNoLaterWrite*` passes, and failed with that attempt.
