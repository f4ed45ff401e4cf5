# A start on a full disk left a gap in the outline

**Found by** an independent test of [the outline's wait for room](outline-gap-costs-whole-log.md). A reader of the code found the discarded slot and the failed sync.

**How it showed.** A node was stopped while it waited for room, and started on a disk that was still full. Wide damage to its last frames then set its whole log aside.

**Cause.** The witness, or a later frame, said that a frame was durable although the outline lacked it. That came about in five ways:

- A start moved the witness to the last frame of the log, whether or not it could sketch that frame.
- It punched out a slot that lagged before it wrote it again, and so on a full disk lost the sketches of acknowledged frames too.
- It did not sync what a killed process had written to the outline.
- Freeing segments synced the log several times in a row, and the outline only afterwards.
- A failed sync of the outline was forgotten. The page cache then hid the loss from the scrub.

**Fix.** Every sync of the log includes the outline. A slot is written over, and punched out only if it is ahead of the log and has an I/O error. A failed sync makes gaps of its segments, and empties the cache.
If it failed for want of room, the commit waits. After a start that has no room for frames beyond the witness, the witness stays behind and the disk's thread waits for that room before it writes anything, while the node serves its programs.
That hides no loss, because a restarted keeper reports its versions only after a commit.

**Tests.** In `Outlined`: `AStartOnAFullDisk*`, `AfterAStartOnAFullDisk*`, `AStartSyncsWhat*`, `NoFrameVouches*`, `WhatAFailedSyncDropped*` and `ACommitWaitsForRoomThatOnlyItsSyncLacks`, which all failed before.

**Cost.** Up to two more syncs of the outline whenever segments are freed, and one at a start.
