# Stores to a view that was given to a pool vanished

**Found by** an independent tester of the library.

**How it showed.** `pool.map(fill, rows)` left the array as it was, with no message.

**Cause.** NumPy pickles a view as a copy.

**Fix.** `multiprocessing` refuses to send a writable view of the block. Sending it by reference was not chosen: a worker that uses its argument as scratch would then spoil the block. Other picklers, such as joblib's, are out of the library's sight.

**Test.** `bindings.failures`.

**Cost.** A program that means a copy must say `view.copy()`.
