# A program's large allocation got its node fenced

- **Found by** an independent test of pages.
- **Showed as** programs killed, and the stores of one that had exited with 0 lost, while another populated 6 GB of private
  memory.
- **Cause.** Protecting a page takes the lock on the program's address space, which the allocation kept for seconds. The deputy
  took a blocked node for a failed one. And a node's only mapper was asked to protect even pages that it did not have.
- **Fix.** The deputy vouches for a node inside such a call, for up to nine leases. Only processes that have a page are asked to protect it.
  The library makes `mmap`, `madvise` and `mlock` populate 8 MB at a time, so the node gets the lock in between.
  For `mlockall` and the calls that the library does not see, the deputy watches the program's resident memory, and the nine leases start anew whenever that has
  changed. The program sends its `/proc/self/statm` with its userfaultfd, so this works across PID namespaces.
- **Not built.** The kernel has no way to try that lock, or to break off the wait. Making every such call on another thread would add two wake-ups to each page that moves.
  Waiting without a sign of headway would let one program that populates from a hung file stop every node that needs its pages.
- **Still open:** `populating-holds-others`. That wait has no bound. Only killing the program frees the node sooner, which would bring this bug back.
- **Test.** `Transports.DeputyVouchesForABlockedNodeOnlyIfAProgramHoldsItUp`, `Transports.DeputyReportsHeadwayOnlyWhileTheProgramsMemoryChanges`,
  `Escapes.PopulatingMuchMemoryDoesNotShutTheNodeOutOfTheAddressSpace`, `Overload.NodeThatAProgramHoldsUpForLongKeepsItsStores` and
  `Overload.NodeThatWasHeldUpForLongIsGivenUpOnceItDiesOrItsProgramHangs`. With a lease of 0.4 s, a real program that populated 16 GB was killed after 3.6 s, and now
  ends with its stores. A rank that held its node up for 35 s, inside a lock, caused no restart.
- **Cost.** Others that need the node's pages wait for as long as the call lasts. A look-up for each protected page, a system call for each 8 MB, one more descriptor in the
  node for each mapping process, and a fourth kind of answer from a deputy.
