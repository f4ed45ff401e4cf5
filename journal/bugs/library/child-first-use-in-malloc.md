# A forked child hung if it first used the block in a handler that had interrupted malloc

Status: replaced by [fork-maps-the-block.md](../../fork-maps-the-block.md).

- **Found by:** an independent test of the clients and connectors.
- **How it showed:** 6 of 10 children hung for ever, whose `SIGALRM` handler added one to a word of the block.
- **Cause:** The first use starts a thread, which attaches. The library's `pthread_create` allocated, and so waited for the
  lock that the interrupted code held.
- **Fix:** Until a child has mapped the block, that call takes its memory from `mmap`. glibc's own allocates nothing if
  it has a stack to use again, and the parent's library threads have left some. The new thread gets another heap.
- **Still open:** `child-first-use-in-malloc`. If the child's own threads have taken those stacks, glibc allocates for a new
  one. And with `MALLOC_ARENA_MAX=1`, or another allocator with one lock, the new thread would wait for that lock. Not done:
  starting the thread at the fork would mend only the first, and would make `unshare` and `setns` fail in every child. The second
  needs an attachment, a mapping and a guard that never allocate. A load from the block beforehand avoids both.

  Another test found a third way, which is fixed: the parent had about 12 threads or more. Their stacks exceed glibc's cache of 40 MB, so joining the
  thread that attached freed some, and `free` waited for the heap's lock. That thread is detached now.
- **Test:** `Mapping.AChildOfForkMayFirstUseTheBlockInAHandlerThatInterruptedMalloc`, `Mapping.AChildOfAParentWithManyThreads*`.
- **Cost:** Two more system calls for each thread that such a child starts.
