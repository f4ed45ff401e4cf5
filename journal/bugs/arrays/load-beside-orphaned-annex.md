# A load after an opening that was cut short gave garbled tiles

**Found by** an independent tester of the operator's tools.

**How it showed.** A program was killed in its first `fdsm_tile_open`, between naming `u#tiles0` and naming `u`. After `fdsm load --array u`, every cell of the job's tiles was wrong.

**Cause.** The load marked the array as plain only if it had existed. An array after its annex, with no mark, counts as made for tiles and still empty.

**Fix.** The load also marks the array once it has named it.

**Test.** `arrays.boundaries`.

**Cost.** One more look at the names.
