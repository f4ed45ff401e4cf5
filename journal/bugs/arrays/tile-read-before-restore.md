# A tile that was read before the restore had other cells after a restart

**Found by** a review of the fixes to the library.

**How it showed.** A job resumed with other ranks, opened a tile and read constants from it, and was killed while its restore rearranged the array. The next attempt read a mixture of two cuts.

**Cause.** After a restore the cells were moved in place, on trust that the next attempt would not look before its own.

**Fix.** A tile that is open at the restore goes through the spare, which its opening has left large enough.

**Test.** `test_a_tile_that_is_read_before_the_restore_is_whole_after_a_kill_in_that_restore`.

**Cost.** Those cells are written twice.
