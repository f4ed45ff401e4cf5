# MPI, futexes and children of fork

Status: current, but for children of `fork`: see [fork-maps-the-block.md](fork-maps-the-block.md).

Three things reached the block without the library. As root, `MPI_Put` lost words after a successful `fdsm_sync`, and
`MPI_Get` gave a stale one while the target's node was stalled; for an ordinary user both spun for ever. A pthread mutex hung
between ranks. A forked Python worker died of `SIGSEGV`, and its pool waited in silence.

## Copies between processes

Open MPI copies with `process_vm_writev` and `process_vm_readv`, which pin the other process's pages.

| option | result |
| --- | --- |
| Refuse with an errno | Argued. Open MPI repeats a failed copy for ever, which was the hang |
| Make the process undumpable | Argued. It does not stop root, and it stops copies of ordinary memory too |
| Reach the bytes through the caller's own mapping, in both directions | Right, but a send of 1 MiB from the block took 20 to 21 ms, against 0.15 to 0.24: every page had to be saved and fetched. Commit 35b8153 |
| The same for writes. For reads, take the other's deadline, let the kernel copy, then check the clock | Chosen. 0.17 to 0.26 ms, against 0.24 to 0.49 for the release in the same runs, which is noise |

The times are means of 20 sends between two ranks on two nodes of one machine, as root, old and new in turn, three times.

The address says that it is a block, but not whose. So each process that maps one shows a nameplate just past the block's
largest extent, with its cluster's folder and its socket. A write is saved before it returns, because the target's own
`fdsm_sync` would not cover stores that another node holds.

POSIX AIO on a file completes at once. Real asynchrony would need a copy of libc's queue, since `aio_suspend` knows only libc's.
On an overloaded machine, a program that had used POSIX AIO once ended with no message when it and its node were paused. 1,200 repeats did not show it, nor did [1,200 more](runs/library.md), and the cause is unknown.

## Futexes

libc makes its futex calls inline, so the library stands in front of each function on a mutex, condition and so on.

| option | result |
| --- | --- |
| Loop on libc's `trylock` | Argued. It tells owners by thread id, which repeats between machines, so a recursive mutex would have two holders. Barriers and conditions have no such call. It serves for `omp_set_lock`, which has no owner |
| Map each object to `fdsm_lock` | Argued. Every unlock would save, and threads of one process would queue through the node |
| Our own objects, whose waiters look at the word | Chosen. Looking at a read copy costs no message, and the writer's invalidation is the wake-up |

An uncontended lock and unlock outside the block took 14.7 to 18.6 ns before and 17.4 to 20.1 after. Inside, it went from 15 to
18.5 ns to 27 to 31. These are six runs of each, the best of 20 batches.

libstdc++ 12 waits for an atomic of other than four bytes on a private word that stands for it, and skips the wake-up when its
own process has no waiter. Nothing in that call names the block. So while the block is mapped, every untimed `FUTEX_WAIT` through
`syscall()` ends after 10 ms, and its caller looks again. The first try covered only `FUTEX_WAIT_PRIVATE`, as the header's names
suggest, but libstdc++ leaves that flag out; the test seldom had to wait, and hung once.

## Children of fork

Mapping at each `fork` would cost every `subprocess` call an attachment and two threads. The child maps at its first fault, or
at its first call that names the block: libc must not start on one of our mutexes and fault half way.
