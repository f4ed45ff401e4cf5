# A checkpoint left out the stores of nodes without a rank

**Found by** two independent tests, of pages and of clients' histories.

**How it showed.** A driver stored a job's input through its mapping and started the job. The job's first restore turned it to zeros, and the driver's sync then said OK.

**Cause.** Only the nodes that took part saved their dirty pages. A version gets its interval when it is saved, so the others' fell into the next.

**Fix.** While others may write, the commit waits for a flush of every node. A silent node is passed over only when three keepers of each shard have it as no writer.
Stamping old dirty pages with the old interval was weighed and dropped: the checkpoint would be reported before they were saved.

**Test.** `WholeBlock.ACheckpointHasTheStores*`, `WholeBlock.AJobsFirstRestoreKeeps*`, `WholeBlock.ACheckpointWaitsForAWriter*`.

**Cost.** One more round to all nodes for each checkpoint outside a job that has restored, and four new messages.

A host that the taker's list lacks is flushed by the nodes that do list it (`WholeBlock.ACheckpointHasTheStoresOfAHostThatOnly*`).
