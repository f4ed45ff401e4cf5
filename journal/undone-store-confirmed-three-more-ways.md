# A sync confirmed an undone store in three more ways

- **Found by:** An independent tester of the core.
- **How it showed:** After another process's restore, `fdsm_sync` succeeded although a store was gone: if the node had been paused and the page was unchanged since its last save; if a store of the value that was there had met a reset; and for a parent that attached after its child had mapped.
- **Cause:** A page that was found unchanged counted as a save that keepers had taken after the call. A node that gave up a shard noted no unchanged pages. Forebears got their account only when a descendant mapped.
- **Fix:** Only a save that goes to keepers vouches. Giving up a shard notes its dirty pages. A forebear that comes later gets an account of what is saved from then on, and the sibling found by reading, a handle that outlasts the mapping's, inherits it.
- **Test:** `Unconfirmed.NorIfItsNode*`, `NorBecause*`, `NotByAParentThatHasAttachedLater` and `NotByAHandleThatOutlasts*`.
- **Cost:** None.
- **Still open:** `sync-after-exec-and-restore`. The account ends with the process's last handle. Keeping it under the process id would fence a stranger that gets that id, and keeping it for a parent that may never attach has no end.
- **Tried and taken back:** Giving a late forebear a copy of the child's account. A tester showed that this fenced a parent, on each new handle, for stores that it had synced or been fenced for,
  since the child's own account outlasts both. So `parent-attaches-after-store` is open. A fenced handle's account is no longer asked or inherited either, and the sync that finds the loss gives `FDSM_FENCED`
  (`AParentsNewHandle*`, `AProcessThatWasFenced*`).
