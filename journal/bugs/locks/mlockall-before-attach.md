# `mlockall(MCL_FUTURE)` kept an ordinary user from attaching

- **Found by:** an independent test of the library.
- **How it showed:** The rank ended with `cannot map 138498048 bytes`.
- **Cause:** Each new mapping counted against the limit on locked memory before the library could unlock it. So did its
  threads' stacks.
- **Fix:** It maps one page, unlocks it and grows it. Its threads fall back to small stacks.
- **Test:** `Threads.AUserWhoLocksAllFutureMemoryCanStillMap`.
- **Cost:** None.
