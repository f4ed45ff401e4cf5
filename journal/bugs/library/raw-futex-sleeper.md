# A thread in a raw futex wait on the block was never woken from another node

- **Found by:** the project's own review of locks in the block.
- **How it showed:** It slept for ever, though its word had changed.
- **Cause:** The kernel's wake-ups stay on one machine, and the library never saw the call.
- **Fix:** The guard's scan finds such a thread through `/proc`, and then wakes it every 10 ms, as a futex allows.
- **Test:** `Threads.OneThatSleepsOnAFutexInTheBlockUnseenIsWokenFromAnotherNode`.
- **Cost:** A second small file is read for each thread, once a second.
