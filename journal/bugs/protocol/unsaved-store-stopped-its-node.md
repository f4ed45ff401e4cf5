# An unsaved store on an unreachable shard stopped every mapping process of its node

Status: fixed. The part that was open went with [one-family-one-node.md](../../one-family-one-node.md).

**Found by** a review of the promises, and shown on real processes by an independent test of load and the network.

**How it showed.** One program stored to a page, and three of that shard's keepers were paused. Another program of the node then waited
without end for a page whose five keepers were healthy. Its syncs and writes waited too.

**Cause.** A node publishes one deadline, the earliest lease of any shard with pages that programs can see. When a lease ran out, clean pages were hidden and
dirty ones were not, because a process must not run on once its stores may be lost. A sync waited for every dirty page of the node.

**Fix.** Dirty pages are hidden too. The node already knew which processes have a page in their page tables, and now also remembers those that had it there earlier.
Only they, their other handles, and ranks whose waits may have seen unsaved words keep that shard's deadline. The count that limits dirty pages
passes over those pages. A hidden page is not shown again before it is saved. A lease that runs out during a recall is treated in the same way.

The process that made the store still waits, even for healthy pages: its node cannot know whether the store is lost already, and fencing forbids it to run on if so.
If it is lost, all mapping processes of the node are fenced, as before.

**Test.** `StrandedStore.*`, of which the first failed without the fix; the planted bugs `witness-runs-on` and `stranded-store-read` fail the other two.
`Paging.AProcessThatHasUsedAPage*` checks the record of page tables. The simulator's racing store now counts as a use of its page, as a real one must.

**Cost.** Eight bytes for each mapped page.

**Taken back.** At first the others' syncs passed over those pages too. An independent test then had a parent's sync and detach succeed while its forked worker's stores were being lost.
The node does not know who is whose child, so all syncs wait again (`StrandedStore.NoSyncPassesOver*`). What is left is `unsaved-store-holds-syncs`.

**A second attempt** let a sync wait only for stores of its own process, its forked descendants and its rank, which the node [knows](../library/parent-confirms-undone-store.md).
An independent test then had a sync confirm stores that the process, or its worker, had made on the other side of an `exec`, which wipes that knowledge.
It was taken back too. A fix needs a name for a process and its forebears that the kernel keeps.

**Weighed and not built:** a process's id, its parent's id and its start time all outlast an `exec`. But an orphan's parent is gone from the kernel too, and it then looks like any child of `init`.
Only a process that started before the caller is sure not to descend from it, so a sync could pass over the stores of older processes and no others.
