# An unreadable sector that no parity covered kept a store closed

**Found by** reading the fix for medium errors.

**How it showed.** One bad sector in a log's free space or in the witness, or five in one segment, left the node without a store. A start needs all five keepers, so its shards waited until the folder was emptied.

**Cause.** A start gave up at any read that the parity could not mend. Only wrong bytes went on to the outline.

**Fix.** A start passes over blocks that fail to read each time, and takes the outline's word for their frames, seals and records. Their versions are then damaged ones, as under a running node.
If most of a segment fails, or other blocks each time, that is an outage, and the log is left alone.

The first fix wrote zeros over such blocks. An independent tester then lost confirmed pages with errors that met all five keepers and passed. A quick start did the same to versions that had been set aside, and no longer does.
Random read errors at 22 starts then lost whole logs: a parity slot or a record that could not be read passed for one that was wrong. Those errors now leave the folder alone. An unreadable `identity` is like a damaged one.

A witness that is made again counts no retired host as gone. It used to count them all.

**Test.** `folders.damage`: `test_sectors_that_cannot_be_read*`, `test_a_page_that_no_keeper_can_read*` and `test_no_log_is_set_aside*`; `InFolder.AnIdentityThatCannotBeRead*`.

**Cost.** Such a start takes some seconds longer.
