# A write that raced another's restore confirmed the stores that this undid

- **Found by:** an independent test of the core, with a checker of recorded calls.
- **How it showed:** A process stored data and then set a flag by a write or an atomic, while another restored. All its calls succeeded, and in
  most rounds the block had the flag without the data. A checkpoint in the flag's place could be committed without the store.
- **Cause:** The stores' fate was checked once, at the call. The write then waited for the restore to end.
- **Fix:** A write that follows unconfirmed stores checks them again each time that it is about to be applied or sent. A checkpoint does
  so between closing the block and its commit. If they are gone, the process is fenced.
  A second test found three gaps. A write on a handle of another node was not checked, so it now goes through the mapping's node. A process was fenced for a write
  beside its own restore, which the write now waits for. And a fenced checkpoint left the block closed for two leases, so it looks before it closes the block too.
  A third test found that a restore which had timed out still fenced its caller, and that each thread opened a link of its own to the mapping's node, or failed if the
  socket was out of reach by then. Syncing such a write and making it on its own node brought the race back. So such a write now borrows the link of a handle on the mapping's node.
- **Test:** `RestoreRaces.AnAtomicNeverOutlastsTheStoresBeforeIt`, `RestoreRaces.NorWhenTheMappingsSocketIsOutOfReach`, `Handles.OneThatMapsIsDetachedWhile*`, `UnconfirmedInARace.*`.
- **Cost:** Outside a job, such a write needs a lease on the shards of those stores. Not measured. Detaching a handle waits, up to its timeout, for the calls that have borrowed its link.
