# Tables grew with each restart of a reader

**Found by** a reading of the code for [the soak](../../runs/soak.md).

**How it showed.** A keeper's tenants, an owner's evictions and the copy set of a page that is never written each kept an entry for every dead start of a reader.

**Cause.** Only a reset clears them, and a reader's death needs none.

**Fix.** Every such entry belongs to a registered tenant. A keeper that has 32 more tenants than there are hosts asks for a reset.

**Test.** `Keepers.EntriesOfAReaderThatKeepsRestartingDoNotPileUp`.

**Cost.** One reset of a shard for every 32 restarts of its readers, at most.
