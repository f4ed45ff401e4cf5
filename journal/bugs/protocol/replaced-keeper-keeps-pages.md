# A keeper that was replaced while away kept its pages for ever

**Found by** an independent test of the operator's tools.

**How it showed.** After the block was erased, five nodes held 4 MiB each, and one that had been away for 15 s held 67 MiB.

**Cause.** Only the reset that replaced a keeper told it when the copies were made, and a later reset forgot that duty.

**Fix.** The former keeper asks the steward, until that says that the shard is mended. It then stores the new view and drops its pages.

**Test.** `Finding.AKeeperThatWasReplacedWhileAwayStoresThatAndDropsItsPages`.

**Cost.** None.
