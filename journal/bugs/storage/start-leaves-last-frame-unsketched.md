# A start left the last frame without a sketch

**Found by** a test that alternates power cuts and holes in the log, also during a start and its repairs. Of 200 runs of 60 rounds, 24 failed with the ring and 19 without it.

**How it showed.** The log was refused although its outline was sound. In five of those runs it was accepted without its last writes.

**Cause.** A crash can let a frame through without its sketch, and a start then keeps that frame.

- In a segment that it had to rebuild, it never sketched that frame. A second hole before the pieces had been moved out took it.
- If that frame's map freed segments, the start dropped their sketches before the frame's own was durable. After another cut and a hole, the last map that was left named segments of which nothing was known.

**Fix.** A rebuilt segment's sketches are extended from the log. Free segments' sketches are dropped after the sync. Then none of 400 runs failed, with the ring or without.

**Tests.** `Outlined.AStartSketchesTheLastFrame*`, `Outlined.AStartDropsAFreedSegment*` and `Ring.PowerCutsAndHolesAgainAndAgain*`.

**Cost.** One more sync of the outline at a start that finds free segments in it.
