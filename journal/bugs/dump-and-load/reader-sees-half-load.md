# A program that had attached before a load read the half-loaded block

**Found by** the project's own review.

**How it showed.** `fdsm_array_get` gave parts of two files with `FDSM_OK`, and so did a mapping.

**Cause.** Only the library refused, and only a process that had attached during the load.

**Fix.** While the block is being loaded, a node shows programs no page that they could not already reach, and takes away one that the load changes. Their reads are refused, and their faults wait.
Stopping mapping programs at their deadline was dropped: it would also stop a script that maps the block and then runs the load.

**Test.** `test_a_program_that_attached_earlier_*` and `test_nor_does_one_that_had_mapped_the_block` in `tests/dump/test_whole_loads.py`.

**Cost.** After a load that was cut short, a load from a mapping waits until that is finished or undone.
