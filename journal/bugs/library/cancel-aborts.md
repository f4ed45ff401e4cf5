# Cancelling a thread aborted the process

- **Found by:** an independent test of the library.
- **How it showed:** `pthread_cancel` of a thread that made calls ended in `terminate called without an active
  exception`.
- **Cause:** The calls reach cancellation points, such as the write that wakes the node, inside functions that let
  nothing unwind.
- **Fix:** Cancellation is put off for the length of each call, and wherever else the library works inside such a
  function.
- **Test:** `Threads.ACancelledOneFinishesItsCallFirst`.
- **Cost:** Two atomic operations a call.
