# A job could not restart if its plain array had first been made as tiles

**Found by** an independent test of the clients.

**How it showed.** After a load the job found the array ahead of its restore, tiled it and lost a rank. The next attempt was told that it is tiled.

**Cause.** [The earlier fix](plain-then-tiled.md) trusted the coming restore only for arrays that were made plain.

**Fix.** It does so for all, and checks after the restore.

**Test.** `test_an_array_that_was_made_as_tiles_and_then_loaded_is_plain_again`.

**Cost.** None.
