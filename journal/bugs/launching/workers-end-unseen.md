# A worker's death went unseen, and its half step was checkpointed

**Found by** an independent tester of the library. Two of the four ways were on record as limits.

**How it showed.** A wrong sum with status 0, when a worker that had changed the block:

- was killed on a kernel before 6.15, such as Debian 12's, and its parent waited before the node looked;
- was killed between two attachments;
- was killed between two programs of its rank's script;
- exited with an error that its parent did not look at.

**Cause.** `Endings::judge` needed the kernel's word that a worker was struck, and had three more excuses.

**Fix.** A process that has changed the block has ended well only if it says so, or its rank has ended it. That holds in every job, for SIGTERM from outside too, and for programs that have detached.
So every sound way to go had to leave word:

| way | word |
| --- | --- |
| `exec`, `quick_exit` | The library notes them |
| A signal from an attached process | `kill` notes any that is meant to end its victim. Of those that the victim handles or ignores, only SIGTERM, SIGINT and SIGQUIT are. An ignored one excuses no death |
| A signal from a shell, or a pool's parent that never attaches | The worker handles it, looks at the sender, and dies of it |
| Being left behind | Its end is remembered, and counts if another program attaches |

**Tried first, on paper.** Excusing every SIGTERM needs the kernel's word again, and tools that free memory send that signal first.

**See also** [handled-signal-excuses-kill.md](../library/handled-signal-excuses-kill.md) and [kill-command-fails-job.md](../library/kill-command-fails-job.md).

**What a tester of the fix found.** A parent's `sigqueue` or `pidfd_send_signal`, and a SIGHUP that the worker raised again, were no dismissals. They are now. And a signal that a worker had outlived excused its later failure.

**Test.** `launch.workers`, and `launch.workers_old_kernel`, in which the kernel never tells how a process ended.

**Cost.** A change of contract: a parent can no longer forgive a worker that has changed the block and failed. Before Linux 6.15, a wrapped program that detaches and exits by a raw call may count as killed.
