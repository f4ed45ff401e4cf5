# A forked child hung if it first used the block inside `dlopen`

Status: replaced by [fork-maps-the-block.md](../../fork-maps-the-block.md).

- **Found by:** an independent test of the latest fixes.
- **How it showed:** A child that called `dlopen` with a path in the block hung every time. 0.2.0 did not. A plugin's constructor may use the block.
- **Cause:** The first use [waits for a thread that attaches](child-first-use.md). That one starts others, and `pthread_create` waits for
  the loader's lock of thread-local storage, which `dlopen` holds.
- **Fix:** The lock is recursive, so a thread that faults in the loader's own code attaches by itself. It is not inside `malloc` there, and [gets a stack for it](child-first-use-in-dlsym.md).
- **Still open:** `child-first-use-in-dlopen`. If another thread is attaching already, it waits for the loader's lock while this one waits for it. And a signal handler that has interrupted
  `dlopen` does not fault in the loader's code. Starting every thread from the faulting one would cure both, but needs `malloc` more often, and so would widen [the other hang](child-first-use-in-malloc.md).
  Threads that start at the fork would make `unshare` and `setns` fail in every child. Neither was built.
- **Test:** `Mapping.AChildOfForkMayFirstUseTheBlockInsideDlopen`, and `Mapping.*InsideDlopenAndInAnotherThreadAtOnce` for the open part.
- **Cost:** None.
