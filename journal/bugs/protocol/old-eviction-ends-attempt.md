# An old record of a late reader could end a healthy attempt

**Found by** a reviewer.

**How it showed.** In a story only. A rank's node answered an invalidation late, and again seconds later, when its keepers had let its lease run out. The attempt ended, though the node was about to answer.

**Cause.** The owner gives such a node time from when it first asked the keepers about it. That time was never renewed.

**Fix.** It begins anew if nobody has been asked for that long, and no keeper has voted.

**Test.** `Containment.AReaderThatWasLateLongAgoStillGetsTimeToAnswer`.

**Cost.** None.
