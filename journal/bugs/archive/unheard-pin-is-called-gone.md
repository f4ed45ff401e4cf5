# A node that had not heard of a pin said that its checkpoint was gone

- **Found by:** A developer, when a change to the keepers moved the simulator's random numbers. `Overlap.PinnedCheckpointOutlasts*` failed with 34 of 60 other seeds.
- **How it showed:** After a restart of all nodes, a read of the pinned checkpoint was refused as "no longer kept". It was not seen on real processes. There, only the nodes that help with an archive's copy read a pin
  without having read the job record, and they mostly hear of it when they take stock.
- **Cause:** The node compared the read's pin with the one that it knew for equality, although pins only rise.
- **Fix:** Only an older pin is refused. For a newer one the node asks the keepers, who answer only if it is theirs.
- **Test:** `Overlap.PinnedReadThroughANode*`. The first test now passes with 60 other seeds.
- **Cost:** A pin that never existed waits for the call's timeout.
