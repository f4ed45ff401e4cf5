# A child undid a live variable, and exited with 0

- **Found by:** an independent tester of the fixes to checkpoints.
- **How it showed:** A child of `multiprocessing` protected its parent's changed variable, and stored the old value in the block. The job finished.
- **Cause:** The refusal that waits for a restore was made by an exit handler, which `_exit` skips.
- **Fix:** It is made wherever the library sees an exit. A child that ends by `exec`, with no step or detach, still passes.
- **Test:** `Variables.test_unless_the_program_goes_on_to_restore`.
- **Cost:** None.
