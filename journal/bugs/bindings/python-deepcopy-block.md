# A deep copy of a Python `Block` detached the original

**Found by** an independent test of the bindings.

**How it showed.** After `copy.deepcopy` of a model that held its block, the next use of a view was a segmentation fault.

**Cause.** The copy held the same handle, and detached it when it was collected.

**Fix.** A copy is the same object, and pickling raises `TypeError`.

**Test.** `test_a_copy_of_a_block_is_the_same_attachment`.

**Cost.** None.
