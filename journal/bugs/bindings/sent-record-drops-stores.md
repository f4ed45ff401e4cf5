# A record of the block arrived in another process as a writable copy

Status: open.

**Found by** a reader of [the fix for views](pickled-view-drops-stores.md).

**How it showed.** A pool's workers were given the items of a structured array, and stored to their fields. The block stayed as it was, with no error.

**Cause.** Such an item is a view, but it is a `numpy.void` and no array.

**Built, and taken out.** It was sent as the item of a read-only array. That also refused a worker that changes its record and returns it, which is sound. The two make the same store.

**Test.** `sent-record-drops-stores`, in `bindings.multiprocessing`.

**Cost.** None.
