# A passing fault on all three copies erased a page

**Found by** an independent test of the fixes to disks.

**How it showed.** All three copies of a page read back wrong for a while. When they read right again they had been erased, and `status` never named the page.

**Cause.** A damaged copy was erased at the shard's next record, whether or not another copy had been made.

**Fix.**
- The keeper holds on to a damaged copy, and asks all five keepers for that version every lease, itself included. The copy goes once this disk has a good
  one, or a later version replaces it. A reset is asked for only if the first try fails.
- The copy must outlast a restart without making the start refuse the log. So its segment leaves the map, is not reused, and a small entry says where it lies.
- After a restart no keeper knows which saves were acknowledged, so the same now holds for those. A keeper that cannot read one no longer stops, which would
  have blocked a reset that needs all five. The reset drops such a version only if three keepers know that they never had it.
- The steward names the pages that it finds no copy of, and `status` prints them.

**Tests.** `Rot.PageWhoseCopiesAllReadWrong*`, `Rot.AfterAPowerCutOneDamaged*`, `WholePieces.AVersionThatReadsWrong*`, `folders.damage`.

**Cost.** A page without a good copy holds 1 MiB on each of its three disks. A new kind of entry in format 4.
