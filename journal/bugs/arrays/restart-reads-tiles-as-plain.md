# A restarted rank read tiles as a plain array

Status: fixed. The part that was open, between runs, is replaced by [job-record-state-machine.md](../../job-record-state-machine.md).

- **Found by:** An independent test of the library and bindings.
- **How it showed:** A job read a loaded array before its restore and tiled it afterwards. After a kill, the next attempt read the cells in the tiles' order, and the job ended with status 0 and a wrong result.
- **Cause:** [An earlier fix](plain-then-tiled.md) handed out the array on trust that the coming restore would make it plain. Nothing kept the rank from loading before that.
- **Fix:** The job record notes that a plain array has been tiled, before any cell moves. The launcher then puts the block back before it starts the ranks again. The trust is gone: an array that is tiled is refused.
  A move in place is noted too: the same test found that after a kill during one, a `get` before the restore was refused at every restart.
- **Test:** `test_its_cells_are_in_order_before_the_restore_too` and `test_cells_can_be_got_before_the_restore*` of `arrays.recut_restarts`.
- **Cost:** The first restart after such an opening restores twice.
- **A bug that this caused:** The note outlived a run that finished without restoring, and the next run's launcher undid its writes. A finish clears it (`test_a_run_that_tiled_it_and_finished*`).
- **Still open:** `changed-job-meets-tiles`. Another command may not restore, so putting the block back for it could undo what it wants to see. The refusal loses nothing, and names the way out.
