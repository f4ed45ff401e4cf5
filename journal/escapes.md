# Ways round the mapping's protection

Status: current.

The manual listed calls that were "not supported". `client_escapes` and `client_threads` were written first, and showed
what that meant:

| call | what happened |
| --- | --- |
| `madvise(MADV_REMOVE)` on one page | A saved word read as zero on every other node |
| `mremap`, `munmap`, `MAP_FIXED` | The process ran on unnoticed |
| `preadv2` with `O_DIRECT`, while another node wrote the page | The bytes read were lost. This one was not on the list, and is what Python's `os.preadv` calls |
| A `SIGEV_THREAD` callback, or a mask set through `syscall()`, with the node paused | Three to four million stale loads in 50 ms |

## Who can refuse a call

| option | result |
| --- | --- |
| `mseal` | Argued. Exact, but for ever, so `fdsm_detach` could not unmap. It needs Linux 6.10, and lets `MADV_REMOVE` through on a writable mapping |
| A seccomp filter on the address range | Argued. Exact for the mapping calls, also those in a program's own machine code. But it cannot be removed, children inherit it, and it needs `no_new_privs`, which breaks `sudo` or `sendmail` in every child. It cannot follow pointers, so it sees no masks and no I/O requests |
| `mlock` on fault, under which the kernel refuses `MADV_REMOVE` | Argued. It needs a lock limit as large as the block |
| Stand in front of libc, `syscall()`, liburing and libibverbs | Chosen. It refuses before anything has happened, with an errno. It misses calls that use no library |
| userfaultfd's remap, unmap and remove events | Chosen for those. They cost nothing until they happen, but reading an event lets the call go on, so the kill comes some microseconds late |

The remove event is the same for `MADV_DONTNEED`, which is harmless, and `MADV_REMOVE`, which empties the node's own copy. The
node cannot tell them apart or stop the call, so it stops itself. The library answers `MADV_DONTNEED` without the kernel,
so only a call that it does not see costs a node. Where ranks unmap pages themselves, inotify takes the event's place: see [exchange.md](exchange.md).

**MPI.** Open MPI overwrites the code that `dlsym` finds for `munmap` and its kin, to hear of `free`. If it found ours, it
would miss libc's own calls and keep stale RDMA registrations. So these four are exported only under a hidden version, which
the loader binds calls to and `dlsym` passes over. The guess that a plain export would mislead it was wrong: Open MPI 4.1.4
still patched libc. But the rebinding after `dlopen` changes libc's own symbol table, which misleads
every search, so it leaves these four out. The same hidden versions keep a program from linking `io_uring_submit` to fdsm.

## Pinned pages

We found no way for an ordinary process to learn that one page is pinned, or to make pinning fail while loads and stores
work. `VmPin` has no addresses, and leaves out direct I/O. So only known entry points are refused. Pins that only read are
allowed: the page keeps the bytes that it had, which were current when the call began.

## Threads

- A callback is swapped for a relay that first makes its thread's timer. A relay for each *function* needs no knowledge of when a
  request is over; one for each request would.
- A thread from `clone` may have no thread-local storage, so its parent makes its timer, under a kill timer for that moment.
- A thread that blocks the signal unseen is found in `/proc`. One look is not enough, since glibc blocks every signal
  inside `pthread_create` and `posix_spawn`. So the guard sends such a thread the signal, and judges only if it is still
  pending a second later. Killing at the deadline whoever has not parked was set aside: a thread that only lacks a
  processor looks the same.

## Cost

Old and new library in turn, three times, on four shared cores; the calls are the best of 20 batches.

| | before | after |
| --- | --- | --- |
| `syscall(SYS_futex)`, ns | 334 to 405 | 374 to 388 |
| `mmap` and `munmap` of a page, µs | 4.5 to 5.4 | 4.7 to 5.3 |
| Processor time of an idle process of 64 threads, ms a second | 5.7 to 6.2 | 7.4 to 8.4 |
