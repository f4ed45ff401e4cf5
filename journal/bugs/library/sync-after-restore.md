# A sync confirmed stores that another process's restore had undone

**Found by** the project's own review.

**How it showed.** A program stored to its mapping, `fdsm dump --restore` ran, and the program's `fdsm_sync` succeeded. The store was gone.

**Cause.** The restore had the store saved and then dropped it. The sync found nothing left to save.

**Fix.** For each mapping process outside a job, the node notes in which shards it has saved stores that no call has confirmed, with the shard's last restore and the interval.
A call that would confirm them first needs a lease on those shards, whose view says whether a restore has gone behind them. If so, the process is fenced. A checkpoint clears the note, and so does the process's own restore.
The era was weighed as the source and dropped: it does not tell a first restore, which keeps the stores, and a node that is cut off has an old one.
To spare a reader or an idle writer on the same node, a process's first store comes to the node as a fault, and so does its first after a sync.

An independent test of this fix found two gaps: stores that were saved along with another's write to their page went unnoted, and a process whose stores a checkpoint had taken in was still charged with its neighbour's. Both are closed.
A process that has stored since its last sync or the last checkpoint can still be charged with a neighbour's stores to a page that it has used ([fenced-for-neighbours-store.md](fenced-for-neighbours-store.md)).
For a forked child's stores, see [parent-confirms-undone-store.md](parent-confirms-undone-store.md).

**Test.** `Unconfirmed.*`; `test_a_sync_does_not_confirm_*` and `test_a_restore_fences_neither_*` in `tests/dump/test_whole_loads.py`.

**Cost.** Outside a job, pages are not kept writable across a sync. A sync waits for a shard that is being reset even if the stores there were saved earlier. Ranks are not affected.
