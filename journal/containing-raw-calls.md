# A process that a raw call may have spoilt does not end well

Status: current.

It adds to [pinned-buffer.md](bugs/library/pinned-buffer.md), [remapped-under-threads.md](bugs/library/remapped-under-threads.md) and [madvise-stops-node.md](bugs/library/madvise-stops-node.md), which say why these calls cannot be refused.

## The problem

Four kinds of system call, made past libc, get round the mapping's protection. Three could still end in status 0, or in a checkpoint of wrong bytes.

A job's result passes three points: a checkpoint, a detach and an exit. So the library looks for traces at those (`client/guard/vouching`), and kills the process if it finds one. Other calls pay nothing.

| call | tried | result |
| --- | --- | --- |
| A pin | `VmPin` gives no address, but an io_uring lists its buffers in `fdinfo`. Reading them only when `VmPin` has changed failed: it stayed 0 with a buffer registered, for root on Linux 7.3. So the library looks at every descriptor | Contained for io_uring while the pin lasts. A pin that is undone before a look, direct I/O, and RDMA or a GPU leave no address anywhere. Killing for any pin would end every job on InfiniBand |
| `MAP_FIXED` beside other threads | With the node paused, another thread saw the new memory and exited with 0. The kernel refuses requests on the userfaultfd from before the pages change until the node has heard | Contained: the library makes such a request. `mseal` refused the call, but also the `munmap` of a detach |
| Blocking signal 33 | Only `SIGKILL` passes a full mask, and a timer with it would end every paused program. After a pause the guard now looks at each thread's mask before it moves the timers on, and the three points wait for its verdict | Contained while the thread keeps its mask. The stale load remains. One that unblocks or ends within about 0.1 s looks like libc, which blocks all signals for moments |
| `MADV_REMOVE` | A rank that empties a page and exits at once, with its node paused | Contained as it is: the node stops when it goes on, so the attempt is lost. Four such jobs, with and without restores, ended with 1 or 137. Keeping the node up would need a release of its shards with saves outstanding, and was not built |

Holding all threads until the verdict was the first plan for signal 33. It can deadlock: a new thread sleeps, with all signals blocked, on a lock that its parked creator holds.

## Two more attempts

Both were built as small programs, and failed.

| way | for | result |
| --- | --- | --- |
| `PR_SET_SYSCALL_USER_DISPATCH`, which turns every system call outside libc's code into a `SIGSYS`. It needs no privilege and ends at `exec` | Pins, `MAP_FIXED`, masks and `MADV_REMOVE` alike | It refused a raw `madvise` on the block. But the kernel kills a thread that has `SIGSYS` blocked, and exempts only one range of code. libgomp and the loader make their own calls. So it killed an OpenMP program that blocks signals, and a timer's callback that calls `dlopen`, where libc itself has blocked them. It would not see a driver's `ioctl` either |
| A timer with `SIGSTOP`, which no mask holds back | A thread that blocks signal 33 | `SIGCONT` discards a pending stop. The process ran on past its time in 20 of 20 pauses, also with the timer repeating every 10 µs |
