# A keeper waited for room while its log held free segments

**Found by** an independent test of [the fix that has commits wait for the outline](outline-gap-costs-whole-log.md), which caused it.

**How it showed.** After a burst of overwrites, another file filled the disks of five nodes. Some 30 small writes later, three keepers said "cannot write outline: No space left",
and writes timed out until an operator made room. Each log held about 10 MB of free segments.

**Cause.** The thread that waits for room is the only one that gives free segments back.

**Fix.** A write that finds no room gives back one free segment and is tried again. It waits only when none is left. That holds for the log and the witness too.

**Test.** `Outlined.FreeSegmentsAreGivenBackBeforeAWaitForRoom`, which failed before.

**Cost.** Another program that is filling the disk may take that room. Segments that are empty, but still in the log's map, are not free yet: that takes a write.
