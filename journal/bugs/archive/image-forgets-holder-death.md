# An image kept a dead holder's half change, and not the news of it

- **Found by:** An independent tester of the fixes to archives.
- **How it showed:** After a dump and a load, the lock gave `FDSM_OK`, so nobody repaired what its holder had left.
- **Cause:** An image had no locks, and no call gave the tables of a block that was not pinned.
- **Fix:** `ReadPinned` can give the latest saved tables. A dump reads them before and after the pages, or else those of its pinned checkpoint. A load breaks those locks before its checkpoint, as [a copy's](copy-forgets-holder-death.md) does. It mends none that were broken in its own cluster.
- **Test:** `archive.going_on.loads`.
- **Cost:** An image that has such locks ends in `fdsmimg3`, which 0.3.0 refuses. Other images are as before. A dump of an image asks each shard's keepers twice more.
