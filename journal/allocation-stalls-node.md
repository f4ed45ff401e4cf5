# A program's large allocation got its node fenced (narrowed)

- **Found by** an independent tester of pages.
- **Showed as** programs killed, and the stores of one that had exited with 0 lost, while another populated 6 GB of private
  memory.
- **Cause.** Protecting a page takes the lock on the program's address space, which the allocation kept for seconds. The deputy
  took a blocked node for a failed one. And a node's only mapper was asked to protect even pages that it did not have.
- **Fix.** The deputy vouches for a node inside such a call, for up to nine leases. Only processes that have a page are asked to protect it.
  The library makes `mmap`, `madvise` and `mlock` populate 8 MB at a time, so the node gets the lock in between.
- **Still open** for `mlockall`, `mlock2`, calls through `syscall()`, and those that the library does not see, such as `mmap` after `dlopen`. The kernel has no
  way to try that lock, or to break off the wait. Making every such call on another thread would add two wake-ups to each page that moves. Waiting without a
  limit would let one program that populates from a hung file stop every node that needs its pages. Neither was built.
- **Test.** `Transports.DeputyVouchesForABlockedNodeOnlyIfAProgramHoldsItUp`, `Escapes.PopulatingMuchMemoryDoesNotShutTheNodeOutOfTheAddressSpace`,
  and `Overload.NodeThatAProgramHoldsUpForLongKeepsItsStores`, which is expected to fail.
- **Cost.** Others wait for such a node, as for a starved one. A look-up for each protected page, and a system call for each 8 MB.
