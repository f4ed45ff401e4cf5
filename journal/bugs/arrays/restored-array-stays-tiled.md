# An array stayed tiled after a restore to before its first opening

**Found by** an independent tester of the core.

**How it showed.** `fdsm_array_find` refused it, against the manual.

**Cause.** An array that an opening had made, and that had no cut, did not count as plain.

**Fix.** A plain view marks it as plain first, as a put did already.

**Test.** `arrays.boundaries`.

**Cost.** None.
