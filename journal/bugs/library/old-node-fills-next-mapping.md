# A node filled a process's next mapping

- **Found by** an independent test of pages.
- **Showed as** stale loads, another cluster's bytes or a load that never ended, when a process mapped again soon after
  `fdsm_detach`. The library does that itself in a child of `fork`.
- **Cause.** A userfaultfd acts on whatever its process has at an address, and every mapping is at the same address. The node used
  the old one until it noticed the detach. So did a node that answered a `fdsm_map` after it had timed out.
- **Fix.** The process names the userfaultfd that its node may use, in their channel (`channel/reach`). It withdraws that before
  it unmaps, and waits for the one call that the node may have begun.
- **Test.** `Paging.AProcessThatHasGivenUpItsMappingGetsNoPageInTheNextOne`.
- **Cost.** Three atomic accesses for each of the node's calls. A detach waits for a node that was paused inside such a call.
