# A grandparent was fenced for stores that their parent had synced

- **Found by:** An independent test of recent fixes.
- **How it showed:** A driver forked a process, which forked a worker. The worker stored, and its parent synced and restored. The driver then attached, and its first write was fenced. No release did this.
- **Cause:** [Each forebear has its own account](accounts-ended-with-links.md) of a store, and a sync closed only the caller's.
- **Fix:** A confirmed call also closes its forebears' accounts, as far as its own account of the same stores goes. Accounts that outlast their storer are kept apart by the set of processes that answer for them,
  so a sync does not close those of another branch of the family. A fence empties only the fenced process's account, so its next sync hides no loss from its forebears.
- **Test:** `Grandparent.*`. The first two failed; the others guard against closing too much.
- **Cost:** Until a sync or a checkpoint, a forebear has one account for each descendant that has left unsynced stores, or whose children have, unless the node has seen it exit.
