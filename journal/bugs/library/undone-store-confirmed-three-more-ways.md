# A sync confirmed an undone store in three more ways

- **Found by:** An independent test of the core.
- **How it showed:** After another process's restore, `fdsm_sync` succeeded although a store was gone: if the node had been paused and the page was unchanged since its last save; if a store of the value that was there had met a reset; and for a parent that attached after its child had mapped.
- **Cause:** A page that was found unchanged counted as a save that keepers had taken after the call. A node that gave up a shard noted no unchanged pages. Forebears got their account only when a descendant mapped.
- **Fix:** Only a save that goes to keepers vouches. Giving up a shard notes its dirty pages. A forebear that comes later gets an account of what is saved from then on, and the sibling found by reading, a handle that outlasts the mapping's, inherits it.
- **Test:** `Unconfirmed.NorIfItsNode*`, `NorBecause*`, `NotByAParentThatHasAttachedLater` and `NotByAHandleThatOutlasts*`.
- **Cost:** None.
- **Left open then:** A sync after an `exec`, which [accounts-ended-with-links.md](accounts-ended-with-links.md) closes.
- **Tried and taken back:** Giving a late forebear a copy of the child's account. A test showed that this fenced a parent, on each new handle, for stores that it had synced or been fenced for,
  since the child's own account outlasts both. A fenced handle's account is no longer asked or inherited either, and the sync that finds the loss gives `FDSM_FENCED`
  (`AParentsNewHandle*`, `AProcessThatWasFenced*`).
