# A node was given up during a long call of a program whose main thread had ended

- **Found by:** an independent test of the fix for long calls that hold a node up.
- **How it showed:** A worker locked 12 GB after `pthread_exit` in `main`. The node was given up after nine leases, and a store was lost.
- **Cause:** The node watched the process's `statm`, which reads as zeros once the main thread is gone.
- **Fix:** It is given that of one of the library's threads. Where `/proc` belongs to another PID namespace, it still gets the process's.
- **Test:** `Threads.TheNodeStillSeesTheProcesssMemoryWhenTheMainOneHasEnded`.
- **Cost:** None.
