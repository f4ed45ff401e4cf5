# An unreadable sector that no parity covered kept a store closed

**Found by** reading the fix for medium errors.

**How it showed.** One bad sector in a log's free space or in the witness, or five in one segment, left the node without a store. A start needs all five keepers, so its shards waited until the folder was emptied.

**Cause.** A start gave up at any read that the parity could not mend. Only wrong bytes went on to the outline.

**Fix.** A start writes zeros over blocks that fail to read each time, and treats them as any other damage. If most of a segment fails, or other blocks each time, that is an outage, and the log is left alone.
A witness that is made again counts no retired host as gone. It used to count them all.

**Test.** `folders.damage`: `test_sectors_that_cannot_be_read*`.

**Cost.** Versions in such blocks are lost on that disk, even if the blocks would have read again later.
