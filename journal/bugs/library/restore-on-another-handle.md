# A restore on one handle left the tiles of the process's other handle in the wrong cut

- **Found by:** an independent test of the library and the bindings.
- **How it showed:** A rank opened its tile on one handle and restored on another. Resumed with four ranks from a checkpoint of
  two, the job ended with status 0 and 3,134 of 4,096 cells wrong.
- **Cause:** A restore moved back the cells only of its own handle's tiles, and checked only that handle's plain arrays.
- **Fix:** It does both for every handle of the process on that cluster.
- **Test:** `test_a_restore_on_another_handle_brings_them_back_too`.
- **Cost:** A detach waits while another thread's restore is moving that handle's cells.
