# Paging, calls and the pause guard

Status: current.

Figures marked *notes* are the founders'. The others were measured on Linux 7.3 in a 32-core KVM guest that was
busy with other work (load 30 to 60), as medians, so they are on the high side.

## What pages cost

The node and its programs share a sparse memfd, and the node drives each program's userfaultfd. `mprotect` was
never an option: it fails after about 32,750 separate pages (*notes*).

One call of the Memory port, in µs, median of 101, with one process mapping:

| pages | install | make writable | protect | discard | discard under a running thread |
| --- | --- | --- | --- | --- | --- |
| 1 | 3.1 | 1.3 | 1.1 | 5.0 | 38 |
| 16, a thousand apart | 54 | 16 | 14 | 80 | 611 |
| 16, eight apart | 43 | 15 | 2.3 | 20 | 55 |
| 2,048 contiguous | 4,180 | 285 | 116 | 1,900 | 2,820 |

The pages were not stored to between the calls, and the running thread did not touch them. The notes give 15 µs
for a protect under four threads that do.

Two decisions came from this:

- **Bridge gaps.** A protect spans pages that are not writable, and a punch spans pages that are not held, up to 256
  of them. That is the difference between the second and third rows.
- **A rank does not spin at a barrier or in a wait.** Its node discards its pages just then, and each discard must
  interrupt a running thread: 38 µs against 5. One wake-up from sleep is cheaper than even two of those. Other
  calls spin for 100 µs while cores are free.

An install copies a run into a staging buffer and then makes one `UFFDIO_COPY`, into the process that faulted last.
Other processes take a minor fault, which the node answers without the core, 32 pages at a time. Mapping into every
process at once was set aside, unmeasured: each process would then cost an interrupt at every discard.

Before Linux 6.4 a page that is already in the file cannot be mapped write-protected in one step. Rather than
refuse a second process, the node punches the page and copies it in again. The paging tests run both ways on one
new kernel; no old kernel has been tried.

## Kernels that lose protection

Before commit 51d3d5eb74ff, Linux rebuilt a page-table entry from the mapping's default rights, which included writing. Migration cannot be brought about at will,
but `mprotect` takes the same path, as the reproducer that led to the fix shows. So the probe protects a page, takes `mprotect` there and back, and has the kernel
store to it. No faulty kernel was at hand: the test lifts the protection itself, to see the refusal.

## Has the woken thread run?

A contended page should stay until the thread that faulted has used it. The node reads the thread's `schedstat`
just before waking it, and again only while another node wants the page. Run time alone would not do, because the
kernel adds it up only at ticks and switches; the count of turns changes at once, and 10 µs later the instruction is
taken to be done.

The node cannot see whether two faults come from one instruction. Holding the last page whenever a thread waits for
a higher one would make every forward scan hold up its neighbours. So a lower page is held only once the thread has
come back to one of its last four pages. That costs an instruction that needs two pages one wasted round.

## Calls

A process has 1,024 slots in shared memory and a bitmap of those that want a look. Slots were chosen over a ring
because answers come out of order, and a lock may be awaited for hours. A slot's state also decides a timeout when
the node is stopped: a request that the node has not taken is withdrawn, and is `FDSM_UNAVAILABLE` for certain.
A call that the node answers itself took 8.3 µs.

A cached `fdsm_read` of 8 bytes took 44 ns, the clock included. It checks one byte of state for the page, and one of
8,191 shared sequence numbers. A number for each page would have taken 128 MB for a 64 GB block, against 16 MB.
A reader that races with a discard can leave a page of zeros in the file. Nobody can map it, since minor faults are
caught too, and the next install overwrites it.

## The pause guard

The notes found two safe guards: a timer for each thread whose handler parks it, and one timer that kills. Both are
used.

- **Signal 33, not 32.** glibc leaves both out of every mask, so no mask call needs interposing. But it installs its
  handler for 32 at the first `pthread_cancel`, which would replace the guard's. Its handler for 33 is installed once,
  with the first thread, and the guard passes on whatever did not come from a timer.
- **Two timers a thread.** On recent kernels, setting a timer withdraws its pending signal. If the thread that moves
  the timers were paused part way, it would on resuming take back a signal just as its thread ran again. So it sets
  the second timer, checks the clock, and only then clears the first. This gap was argued, never seen.
- **After `dlopen`**, new threads cannot be seen, so the kill timer is set too. With that alone, every stall of the
  node would kill a Python program. So threads are parked a twelfth of a lease early, and once the count of parked
  threads equals the count in `/proc/self/task`, the kill is called off. Only a program that is itself paused dies.
  This is now only the fallback, and the `dlopen` rows below are its figures: see [assumptions.md](assumptions.md).
- The thread that moves the timers allocates nothing and takes no lock of libc, since a parked thread may hold it.

Four OpenMP threads that block all signals, a 300 ms lease, and
`FDSM_PAUSE_TRIALS=N client_tests --gtest_filter='Guard/*'`, with the trials spread over several clusters at once:

| stopped | loaded by | trials | stale loads | readers killed |
| --- | --- | --- | --- | --- |
| the node | linking | 1,000 | 0 | 0 |
| the program | linking | 1,000 | 0 | 0 |
| both | linking | 1,000 | 0 | 0 |
| the node | `dlopen` | 200 | 0 | 1 |
| both | `dlopen` | 200 | 0 | 200, by design |

The one unwanted kill is most likely a thread that got no processor in the 25 ms between parking and the kill, on a
machine with more work than cores. The default lease allows 125 ms.

With the timers disabled, every kind of trial that stops the node failed within three trials, with over a million
stale loads. A stopped program alone is safe even then, because its node takes the page from it.

## File calls

For an ordinary user the kernel does not wait for an absent page. Touching the buffer before the call was set aside:
the page can be taken again in between, and a `read` from a socket has by then consumed its bytes. The library copies
through ordinary memory instead, and does so for root as well, which also makes `O_DIRECT` safe.
