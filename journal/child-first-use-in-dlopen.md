# A forked child hangs if it first uses the block inside `dlopen`

- **Found by:** an independent tester of the latest fixes.
- **How it showed:** A child that called `dlopen` with a path in the block hung every time. 0.2.0 did not. A plugin's constructor may use the block.
- **Cause:** The first use [waits for a thread that attaches](child-first-use.md). That one starts others, and `pthread_create` waits for
  the loader's lock of thread-local storage, which `dlopen` holds.
- **Fix:** None was tried: `child-first-use-in-dlopen` is open. The lock is recursive, so the faulting thread could start those threads. Attaching
  on that thread altogether would bring back the crashes on small stacks. A load from the block beforehand avoids the hang.
- **Test:** `Mapping.AChildOfForkMayFirstUseTheBlockInsideDlopen`, which is expected to fail.
