# A run that failed before its restore let the next undo other processes' writes

- **Found by:** An independent test of clients' histories, from the code.
- **How it showed:** A finished job was given `--resume`, and failed before `fdsm_restore`. Another process wrote to the block. The plain command then resumed, and undid that.
- **Cause:** The job now counted as unfinished, but the block was not yet held for it, so writes were neither refused nor noted.
- **Fix:** A job that begins with `--resume` on a block that is not held counts as overwritten until it has restored.
- **Test:** `launch.resuming`, `test_a_run_that_failed_before_its_restore_*`.
- **Cost:** After such a failure `--resume` is needed again, even if nobody has written.
