# A dump kept the mode, owner and links of a draft that was there

**Found by** an independent test of the operator's tools.

**How it showed.** With a `FILE.partial` of mode 666 left behind, the dump had that mode. Another name of that file was overwritten.

**Cause.** The draft was opened and truncated. A second dump could also lock a draft that the first had just renamed, and truncate the result.

**Fix.** A draft that nobody holds is removed, and a new one made exclusively. After each lock, the name must still be that file's.

**Test.** `test_a_dump_takes_nothing_over_from_a_draft_that_was_there` in `tests/dump/test_files.py`.

**Cost.** None.
