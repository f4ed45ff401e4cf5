# After a pause, a signal handler on a thread that was just starting loaded stale bytes

Status: replaced by [spare-timers.md](../../spare-timers.md) and, beyond 64 threads, [guard-fails-open.md](guard-fails-open.md).

- **Found by:** an independent test of the clients and connectors.
- **How it showed:** A program started short threads, and its `SIGALRM` handler loaded a word. It was paused with its node, and
  the word was rewritten. The handler loaded the old value in 9 of 15 pauses; with 0.2.0, in 8.
- **Cause:** libc sets a new thread's mask before it calls the library's start function, which makes the thread's timer. Every
  other thread is parked with its signals blocked, so a signal that came during the pause goes to just that one.
- **Fix:** `pthread_create` and `thrd_create` hold the program's signals, and the new thread lets them in once it has its timer.
  Attributes with a mask are swapped for a copy that blocks all. Faults are not held, nor is a Ctrl-C with no handler, which must
  still end a program that is parked there.
- **Still open:** `handler-before-callback`. For AIO, `mq_notify` and `getaddrinfo_a`, libc's own start function empties the mask
  before it calls the library's, whatever the creator's mask and the attributes say. Two ways were thought through, and not written.
  A timer that kills, as for `clone`, would have to last while any request is open, and so end programs that are merely paused.
  Wrapping the program's handlers needs every call that installs one, and those installed before the library was loaded, and
  changes what sanitizers and runtimes find when they chain handlers. A mask in the default attributes also takes effect
  too early, since `thrd_create` takes no others.
- **Test:** `Threads/OddThreads.*/signalled*`, which failed without the fix, and `Threads.NewOnesHaveTheMaskAndAttributesThatWereAskedFor`.
- **Cost:** Eight more system calls for each thread that is started.
