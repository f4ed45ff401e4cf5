# A program's array was overwritten because tiles use its name

**Found by** an independent test of the clients.

**How it showed.** An array named `#spare0` lost its saved cells when another was tiled.

**Cause.** Annexes and spares are found by name, and anyone could make those.

**Fix.** Creating, opening or loading such an array is refused.

**Test.** `test_nobody_can_take_the_names_that_tiles_use`.

**Cost.** None.
