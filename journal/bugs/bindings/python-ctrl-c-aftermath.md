# A Ctrl-C that was caught ended the next call too, and left a lock held

**Found by** an independent test of the bindings.

**How it showed.** After `except KeyboardInterrupt`, the program's next write was "interrupted" in 94 of 100 rounds, and a lock stayed held outside its `with` in 36.

**Cause.** The watcher thread read the signal only once the next call had released the GIL. And `KeyboardInterrupt` could be raised between a granted
`fdsm_lock` and the `with`, or before `fdsm_unlock`.

**Fix.** Each call first discards earlier signals. Locking notes the C call's code before Python can raise, and releases or repeats accordingly. If Python
raises on entering `__exit__`, the lock is released when the `with` drops the callable that it had looked up, which is before any `except` runs.
A `__del__` was tried for that, and swallowed Ctrl-Cs that struck inside it. Watching the lock's own object kept the lock for as long as the program kept that.
A later test found that the watch swallowed them too, since its callback ran at the end of every `with`. A release now drops the watch first.

**Test.** `test_a_ctrl_c_that_was_caught_spares_the_next_call_and_leaves_no_lock_held`, `test_a_ctrl_c_as_a_with_is_left_releases_the_lock`,
`test_a_ctrl_c_at_any_call_in_a_with_is_raised`.

**Cost.** One more system call in each call from the main thread.
