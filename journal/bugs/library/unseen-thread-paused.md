# A thread that the library never saw start can read a stale value

Status: replaced by [spare-timers.md](../../spare-timers.md) and, beyond 64 threads, [guard-fails-open.md](guard-fails-open.md).

- **Found by:** the project's own review of the guard.
- **How it showed:** A thread from a raw `clone` loads an old value if its process and its node are both paused before
  the guard's next scan.
- **Cause:** A timer can park only a thread whose id is known, and the kernel tells a process nothing of its new
  threads.
- **Fix:** None was found. Only `SIGKILL` and `SIGSTOP` act on every thread. A timer with the first would kill every
  program that is paused, and `SIGCONT` discards the second, just when it is needed. A seccomp filter would see the
  call, but outlives `exec` and forbids set-user-id programs.
- **Why none is possible:** While both are paused no code of fdsm runs, so only what the kernel was told beforehand can stop the thread, and its first instruction
  afterwards may be the load. Page tables have no expiry. A `perf` event that new threads inherit counts running time, so it comes after that load. Scanning more often only shortens the window.
  This is argued, and was not tried.
- **Test:** `Threads.OneThatNoCallAnnouncedIsParkedEvenIfItsProcessIsPausedAtOnce`, which is expected to fail.
- **Cost:** None.
