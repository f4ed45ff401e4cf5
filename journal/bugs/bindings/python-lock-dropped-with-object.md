# A Python lock was released when a wrapper dropped its object

**Found by** an independent test of the fixes to the library.

**How it showed.** After `block.lock(7).__enter__()`, two ranks were inside.

**Cause.** The last resort of [python-ctrl-c-aftermath.md](python-ctrl-c-aftermath.md) was armed by any call of `__enter__`.

**Fix.** Only a `with` statement arms it.

**Test.** `test_a_lock_that_a_wrapper_has_entered_outlives_its_object`.

**Cost.** None.
