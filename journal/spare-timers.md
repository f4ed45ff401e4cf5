# Spare timers park the threads that have none yet

Status: current. [guard-fails-open.md](bugs/library/guard-fails-open.md) says what happens beyond 64 threads.

It replaces [unseen-thread-paused.md](bugs/library/unseen-thread-paused.md) and [handler-before-thread-start.md](bugs/library/handler-before-thread-start.md).

## The problem

A thread with no timer of its own could load a stale value if its process and its node were both paused. That was so for a thread from a raw `clone`
until the guard's next scan, and for a signal handler that ran on a new thread before the library's start function. Each way of starting a thread had a
fix of its own, and two ways had none.

## The wrong guess

The older entry argues that a timer can park only a thread whose id is known. But a thread that is continued takes a pending signal of its *process* before its first
instruction. The handler blocks all signals, so each thread takes one, and as many timers as there are unseen threads park them all.

## Options

20 pauses each, of raw threads on one core:

| timer for the process | ran on | killed |
| --- | --- | --- |
| `SIGSTOP`, which `SIGCONT` discards | 20 | 0 |
| `SIGKILL` | 0 | 20 |
| 64 spares, with 8 or 64 threads; also 8 under ptrace | 0 | 0 |
| 64 spares, with 65 threads | 20 | 0 |

A watchdog process can be paused too, and restartable sequences lose the thread's place. Those two were argued, and not tried. Nor was the freezer.

## The choice

65 pairs of spares: the guard's own thread may take one, and then blocks the signal until the deadline has risen. It cannot block it for good, since `setuid` needs
every thread to take that signal. The holding of signals in `pthread_create`, its copy of the attributes, and the killing timer around `clone` are gone. The wrappers stay, because the bound is 64 unseen threads at once.

Moving the spares takes 46 µs, twenty times a lease. If `ulimit -i` leaves no room for all, the process has none, and the guard fails safe.
