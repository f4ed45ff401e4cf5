# A record of the block arrived in another process as a writable copy

**Found by** a reader of [the fix for views](pickled-view-drops-stores.md).

**How it showed.** A pool's workers were given the items of a structured array, and stored to their fields. The block stayed as it was, with no error.

**Cause.** Such an item is a view, but it is a `numpy.void` and no array.

**Fix.** It is sent as the item of a read-only array.

**Test.** `bindings.multiprocessing`, `test_so_does_a_record`.

**Cost.** None.
