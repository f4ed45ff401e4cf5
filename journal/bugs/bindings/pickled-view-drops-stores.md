# Stores to a view that was given to a pool vanished

**Found by** an independent tester of the library.

**How it showed.** `pool.map(fill, rows)` left the array as it was, with no message.

**Cause.** NumPy pickles a view as a copy.

**Fix.** `multiprocessing` sends a writable view of the block as a read-only copy. Sending it by reference was not chosen: a worker that uses its argument as scratch would then spoil the block. Other picklers, such as joblib's, are out of the library's sight.

**What testers of the first fix found.** That refused to send the view. It broke pools that only read, and in a `Queue` the refusal reached only the feeding thread, which dropped the item. It also missed subclasses, and views made through a buffer. A view is now known by its address.

**Test.** `bindings.multiprocessing`.

**Cost.** A receiver that changes its copy must be sent `view.copy()`.
