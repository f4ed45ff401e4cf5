# A forked child hung or crashed at its first use of the block

Status: replaced by [fork-maps-the-block.md](../../fork-maps-the-block.md).

- **Found by:** an independent test of the library and the bindings.
- **How it showed:** A child's first load or store
  1. hung if another thread of the parent had been in `dl_iterate_phdr` at the fork;
  2. died of `SIGSEGV` in a `SIGEV_THREAD` callback, or a handler with a full `sa_mask`;
  3. did so on a stack of 16 KB;
  4. did so in a child of libc's `clone` with nothing shared;
  5. killed a rank's child as an outsider, if it had unset `FDSM_RANK`.

  And as root, a system call such as `getrandom` on the block gives `EFAULT` until then.
- **Cause:** The child attaches in a handler of `SIGSEGV`, and did so with whatever mask, stack and environment it had
  then. Mapping also went through the loader, one of whose locks glibc does not reset in a child. `clone` by name ran
  none of the library's handlers for children.
- **Fix:** The faulting thread only starts a thread of the library, and waits while that attaches with the parent's
  ticket. A child keeps what its parent has rebound, and leaves the loader alone. `SIGSEGV` is also kept out of
  handlers' masks, of those of new threads, and of those that `sigsuspend`, `ppoll` (fortified too), `pselect`,
  `epoll_pwait` and `epoll_pwait2` wait with. `clone` treats such a child as forked.

  Reading that code showed one more fault. A child that mapped through another node than its parent's was not told that
  its parent's stores had been lost. It now asks the parent's node.
- **Still open:** The `EFAULT`. The kernel sends no signal for an address that a system call cannot use, so only
  attaching in every child, at the fork, would help. Then `system`, `popen` and every launcher would wait for the node,
  and fail with it, so this was not done. A load from the block beforehand avoids it.
- **Test:** `Children.MayFirstUseTheBlock*`, `Children.NeedNotTheLoaderWhichAnotherThreadOfTheirParentHeld`,
  `Children.OfCloneWithNothingSharedAreHeirsToo`, `Children.ThatMapThroughAnotherNodeAfterALossAreToldOnce`,
  `Mapping.AChildOfForkMayFirstUseTheBlockWhileItPollsForOneSignal` and `client_ranks`. The open part is `child-first-use-in-kernel`.
- **Cost:** The child of a process that maps the block makes some 60 calls of `sigaction` at the fork, and starts one
  more thread at its first use.
