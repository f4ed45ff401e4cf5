# A record of the block arrived in another process as a writable copy

Status: fixed.

**Found by** a reader of [the fix for views](pickled-view-drops-stores.md).

**How it showed.** A pool's workers were given the items of a structured array, and stored to their fields. The block stayed as it was, with no error.

**Cause.** Such an item is a view, but it is a `numpy.void` and no array.

**Built, and taken out.** It was sent as the item of a read-only array. That also refused a worker that changes its record and returns it, which is sound. The two make the same store.

**Fix.** That was put back, as a change of contract: a worker that means a copy changes `record.copy()`. In NumPy 1.24 it had to anyway, since a store to any unpickled record is lost. A record that is sent on stays read-only.

**Test.** `bindings.multiprocessing`.

**Cost.** None.
