# A restore that was given up struck later

**Found by** three independent tests.

**How it showed.** A restore timed out while a node was paused. Three checkpoints followed, the node woke, and its shards went back to old bytes or zeros.

**Cause.** A keeper ran a rewind whenever it heard of one, and nothing recorded that one was unfinished.

**Fix.** The job record says so, and no checkpoint commits until it is finished. A restore from outside a job first closes the block on every node, and goes on if its process exits.
With only one step in the record, a restore that nobody had heard of could be found hours later, and finishing it would undo those hours.

**Test.** `WholeBlock.ARestoreWhoseNode*` and `WholeBlock.AWriteAfterARestore*` cut it off at each of its batches.

**Cost.** A flush and one more change of the record for such a restore. Writes wait meanwhile, and for two leases if its node is lost. The job record has a third format, and the era eight more bytes.
