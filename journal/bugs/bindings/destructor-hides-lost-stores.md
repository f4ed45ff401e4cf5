# A destructor hid that the last stores were not saved

**Found by** an independent tester of the library.

**How it showed.** A C++ program returned from `main` while its node stalled. The detach timed out, the status was 0, and the store was lost.

**Cause.** `Block`'s destructor and Python's finalizer dropped the code.

**Fix.** Both call `fdsm_drop`. If stores or kept output were at stake, it prints the cause and turns an exit with 0 into 1. Ending the process at once would skip the program's other destructors.

**What a tester of the fix found.** Python gave the detach after `close()` one second, so late stores that took longer to save failed a sound job. That limit now holds only after Ctrl-C or a failed close.

**Test.** `bindings.failures`.

**Cost.** None. A C++ program gets this when it is built again.
