# An unlock that was repeated after a timeout freed another thread's lock

**Found by** an independent tester of the clients.

**How it showed.** `std::unique_lock::unlock` threw `FDSM_UNKNOWN`, and its destructor unlocked again. Another thread had the lock by then, and a confirmed increment was lost.

**Cause.** A lock is its process's, so any unlock ends any thread's section.

**Fix.** The library remembers a thread whose unlock of its own section gave `FDSM_UNKNOWN`. Its next unlock is refused, unless it has locked again. C++'s `Lock` makes no second call.

**Test.** `bindings.failures`.

**Cost.** None.
