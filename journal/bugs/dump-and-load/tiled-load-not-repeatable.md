# A load of a tiled array that was cut short could not be repeated

**Found by** an independent test of the operator's tools.

**How it showed.** The second load asked for `--step`, as the block had been written since its checkpoint.

**Cause.** The first had rewritten the array's heading, which lies outside its cells.

**Fix.** The search for later writes spares the heading too.

**Test.** `test_a_tiled_array_can_be_loaded_again_after_a_cut`.

**Cost.** None.
