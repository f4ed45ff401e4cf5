# A signal that a worker had handled excused its later death

**Found by** the project's own review of the verdicts on workers.

**How it showed.** Before Linux 6.15, a worker handled its parent's SIGTERM, worked on and was killed. Its half step was checkpointed. On any kernel, a signal that it had outlived excused a stranger's SIGTERM.

**Cause.** With no word from the kernel, a silent end after a handled signal might be the handler raising it again, and so passed.

**Fix.** The library notes a fatal signal that a process sends itself by `raise` or `kill`. So a silent end is a dismissal only if the signal had its default action when it was sent. For a group, the sender looks at each member. `Endings::was_dismissed` has the whole rule.

A rerun of the older cases then showed that a parent's `sigqueue` still counted as from outside. The worker now takes the sender from that too, and from `tgkill`.

**Test.** `launch.workers` and `launch.workers_old_kernel`.

**Cost.** Before Linux 6.15, a handler that passes its signal on in any other way counts as killed. A signal to a group reads `/proc`.
