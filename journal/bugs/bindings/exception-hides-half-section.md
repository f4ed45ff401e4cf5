# An exception in a section hid its half change

**Found by** an independent tester of the library.

**How it showed.** Ctrl-C ended a Python program between two stores under a lock. The first store was saved, and the next holder's `repair` did not run.

**Cause.** Python and C++ unlocked alike with and without an exception.

**Fix.** `fdsm_abandon` unlocks as a death does, and both use it when an exception leaves the section. The node marks the lock as the call arrives, so a later plain unlock tells the next holder too.

**What a tester of the fix found.** Leaving a loop over a generator, and `sys.exit(0)`, counted as deaths. They now unlock plainly. An exit from a signal handler still tells the next holder, since it cuts in at any line. Knowing a handler by its arguments failed for one that deletes them, so only an exit in the `with`'s own frame is excused.

**Test.** `bindings.failures`.

**Cost.** A change of contract: a program that throws through sections on purpose needs a `repair`.
