# A put to a relative hid the loss of a store

**Seen.** By reading, and then by a test. A process stores and calls `exec`. A restore undoes the store, and a relative is told of that and stores anew.
The process then writes to the relative's block with `process_vm_writev`, and its next `fdsm_sync` succeeds.

**Cause.** The copy opens a link of its own, as a member of the family. Only `fdsm_attach` fenced a new link for a loss that its process had missed.
So the write confirmed the relative's later stores, and the process counted as told of all before them.

**Fix.** That link is fenced too, which ends the process, as any failure of such a copy does. The one other member link is that of a child of `fork`, which ends after any loss since its parent mapped the block.

**Test.** `test_nor_does_it_write_to_that_relatives_block_before_it_is_told` in `tests/client/test_detach.py`.
