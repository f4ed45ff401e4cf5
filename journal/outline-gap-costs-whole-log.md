# Wide damage still costs the whole log where the outline has a gap

**Found by** an independent tester of [the fix for wide damage](wide-damage-costs-whole-log.md).

**How it showed.** The disk of five nodes was full for 6 s under small writes. The cluster became healthy again and was stopped. Each log then lost 32 KiB of every MiB. All five were set aside, and no shard served.
If the disk had never been full, nothing was lost.

**Cause.** On a full disk the log goes on in recycled segments, while the sparse outline gets `ENOSPC`. `Outline::store` passes over that, and `Outline::begin` drops what is unstored at the next segment.
Only a start fills the gap, which is too late if that start finds the damage.

The outline also lacks frames if it is damaged too, or if they were written just before a power cut, since no sync waits for it.

**Fix.** None has been tried. The scrub could fill the gaps that a full disk leaves.

**Test.** `outline-gap-costs-whole-log`, for the full disk.
