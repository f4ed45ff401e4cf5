# Wide damage cost the whole log where the outline had a gap

**Found by** an independent test of [the fix for wide damage](wide-damage-costs-whole-log.md).

**How it showed.** The disk of five nodes was full for 6 s under small writes. The cluster became healthy again and was stopped. Each log then lost 32 KiB of every MiB. All five were set aside, and no shard served.
If the disk had never been full, nothing was lost.

**Cause.** On a full disk the log goes on in recycled segments, while the sparse outline gets `ENOSPC`. What was unstored was dropped at the next segment.
Only a start filled the gap, which is too late if that start finds the damage. Nor did anything notice damage to the outline, or sync it.

**Fix.** The outline remembers such segments, and they are sketched again from the log at the next chores that find room, or at a stop. The scrub compares each segment with its
outline. The outline is synced with the witness.

**Tests.** `Outlined.*`.

**Cost.** One more sync every 5 s on a node that writes, and a short read with each segment that is scrubbed.

## A power cut, or a stop on a full disk

**Found by** reading the fix above.

**How it showed.** The outline lacked the frames of the 5 s before a power cut, and those of a node that stopped before a full disk had room again. Wide damage to just those frames then set the log aside.

**Cause.** A commit was acknowledged before the outline had its frames.

**Fix.** A commit waits until the outline is written and synced. Where that finds no room, the keeper waits, as it does for the log and the witness.
What is left is a disk on which both files are damaged or cannot be written at the same frames. Nothing on it then says what was acknowledged, so it is one lost disk.

**Tests.** `Outlined.ItHasTheFramesFromJustBeforeAPowerCut` and `Outlined.ACommitWaitsForRoomInIt`, which both failed before. The test of a stop now has its writes fail with `EIO`, since `ENOSPC` holds up the commit.

**Cost.** Two syncs in a row for each commit, and the second may wait for the file system's journal. In five pairs of runs on a disk that was busy with other work, `fdsm bench write` made a median of 45 a second (42 to 71) against 103 (44 to 175).
In two, `write-saturated` made 12,900 and 16,700 against 16,100 and 16,000. On an idle machine, in three runs each in turns with 0.2.0, a saved write took 844 µs against 414, and the ocean made 0.40 of its steps, where an earlier build with one sync had made 0.65. By itself, the second sync took the ocean from 8,650 steps an hour to 5,840, and that write from 455 µs to 844. On a full disk a keeper [gives back free segments](full-disk-keeps-free-segments.md) to make room for the outline.

## A stop during the wait for room

**Found by** an independent test of the fix above.

**How it showed.** A node got SIGTERM while it waited for room in the outline. 64 KB at its log's end were then damaged, and the start set the log aside: it "has lost frame 219, which was synced".

**Cause.** A stop ends the wait, and the outline passed over that error like any other. The commit went through, and the witness moved on to a frame that the outline lacked.

**Fix.** A wait that is given up fails the commit, as it does for the log, so the witness stays behind.

**Test.** `Outlined.AStopThatEndsAWaitForRoomInItLeavesTheWitnessBehind`, which failed before.

**Cost.** None.

The start that follows such a stop has [a file of its own](start-on-full-disk-leaves-gap.md).

[one-sync-a-save.md](../../one-sync-a-save.md) has since replaced the second sync.
