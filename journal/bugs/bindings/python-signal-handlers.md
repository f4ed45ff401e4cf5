# A Python signal handler could hang a call, or leave a lock held

**Found by** an independent test of the bindings.

**How it showed.** A handler that called `sync()` hung the program at the eighth signal. A handler that raised while `with block.lock(n)` waited left the lock held for good.

**Cause.** Handlers run between any two bytecodes, also while a call holds the watcher's mutex. Locks cleaned up only after `KeyboardInterrupt`.

**Fix.** The mutex is reentrant, and a call within a call puts the outer one's state back. Locks clean up after any exception that is not the call's own.

**Test.** `test_a_signal_handler_may_make_calls_*`, `test_a_handlers_exception_as_a_lock_is_granted_*`.

**Cost.** None.
