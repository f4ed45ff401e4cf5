# A sector that writing does not mend kept a store closed for good

**Found by** an independent tester of the keepers. Random pairs of bad blocks in stores of several sizes then showed the cause.

**How it showed.** One to four blocks of a log stayed unreadable. Every start of that node failed to open its store, so its shards waited. Five bad blocks did no such harm.

**Cause.** The parity worked the blocks out, wrote them and read them back. That read's error ended the start before it could pass over them.

**Fix.** Blocks that still cannot be read are a repair that has not worked, and the start goes on as if there were no parity.

A start still leaves the folder alone if the outline cannot stand in either, because it is missing or the log's last segment also has wrong bytes beyond repair. The errors may pass, and the message says what to do.

**Test.** `folders.damage`: `test_nor_do_sectors_that_stay_unreadable*`.

**Cost.** None.
