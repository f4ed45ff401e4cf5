# A process ran on after a raw call had replaced a part of the block (narrowed)

- **Found by:** the project's own review of ways round the mapping.
- **How it showed:** After a raw `mremap`, `munmap` or `MAP_FIXED`, the process used other memory until its node had
  killed it.
- **Cause:** The kernel holds the call until the node has read its message, and the node killed the process only
  afterwards.
- **Fix:** The node first asks whether such a call waits, and kills the process before it reads, so the call never
  returns. That leaves other threads: the kernel replaces the pages before it tells anyone. `mseal` would refuse the
  call, but cannot be undone, so a process could never detach. A node without inotify keeps the old order, because the
  kill can withdraw its only news of a hole.
- **Why no more is possible:** Once the call has run, other threads' loads are of ordinary memory, with no fault. So it would have to be refused beforehand, and only
  `mseal` and a seccomp filter can do that. The filter cannot be removed either, outlives `exec`, and forbids set-user-id programs to the process and all its children.
- **Test:** `Escapes.ACallThatReplacesTheMappingBehindTheLibrarysBackNeverReturns`, and
  `EscapesOfThreads.OthersNeverSeeWhatOneHasMappedOverTheBlock`, which is expected to fail.
- **Cost:** One more `ioctl` for each batch of faults.
