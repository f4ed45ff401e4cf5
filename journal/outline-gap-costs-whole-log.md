# Wide damage cost the whole log where the outline had a gap

**Found by** an independent tester of [the fix for wide damage](wide-damage-costs-whole-log.md).

**How it showed.** The disk of five nodes was full for 6 s under small writes. The cluster became healthy again and was stopped. Each log then lost 32 KiB of every MiB. All five were set aside, and no shard served.
If the disk had never been full, nothing was lost.

**Cause.** On a full disk the log goes on in recycled segments, while the sparse outline gets `ENOSPC`. What was unstored was dropped at the next segment.
Only a start filled the gap, which is too late if that start finds the damage. Nor did anything notice damage to the outline, or sync it.

**Fix.** The outline remembers such segments, and they are sketched again from the log at the next chores that find room, or at a stop. The scrub compares each segment with its
outline. The outline is synced with the witness.

**Tests.** `Outlined.*`.

**Cost.** One more sync every 5 s on a node that writes, and a short read with each segment that is scrubbed.

## Still open

The outline lacks frames if it is damaged too, if the node stops before a full disk's gaps are filled, or if they were written in the 5 s before a power cut. Wide damage to just those frames
then sets the log aside, which counts as one lost disk. No second file can outlast damage to both. The other two would need every commit to wait for the outline: two syncs in place of one, and a keeper
that stops on a full disk although it could go on in recycled segments, and then cannot compact to make room. That was not built.

**Test.** `outline-gap-costs-whole-log`, for the power cut.
