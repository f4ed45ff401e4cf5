# A program's large allocation got its node fenced

- **Found by** an independent tester of pages.
- **Showed as** programs killed, and the stores of one that had exited with 0 lost, while another populated 6 GB of private
  memory.
- **Cause.** Protecting a page takes the lock on the program's address space, which the allocation kept for seconds. The deputy
  took a blocked node for a failed one. And a node's only mapper was asked to protect even pages that it did not have.
- **Fix.** The deputy vouches for a node inside such a call. Only processes that have a page are asked to protect it. The node
  still stands still meanwhile, and is given up after nine leases: making the calls on other threads was not tried.
- **Test.** `Transports.DeputyVouchesForABlockedNodeOnlyIfAProgramHoldsItUp`.
- **Cost.** Others wait for such a node, as for a starved one. A look-up for each protected page.
