# A heartbeat that a dead courier had taken was not sent again

Status: fixed.

**Found by** CI's shakes: `Couriers.WriterKeepsItsLease*` failed under 3008 and 5007. The writer kept its lease, but under 5007 it dialled its third keeper after 1.05 s, where the story allows 0.9.

**Causes.** A peer whose batches others carry has more time to answer, and a search's trial counted as such a batch. So a dead courier looked punctual again as soon as it was sought, and got the next round too.
And a late courier explains a peer's missing echo, so no search begins if another way is open. But nothing then used that way until the next round, a fifth of a lease later.

**Fix.** Trials earn no time. If the last batch to a peer went to a courier that is now late, a heartbeat goes at the next tick, once. These share the search's ration of eight a tick.

**Test.** `OneNodesRoutes.ACourierStaysLate*` and `AHeartbeatGoesAgain*`, with a planted bug each, and `protocol.shaken.couriers.*`. The second rule alone left both shakes failing.

**Cost.** When a courier dies, each node of its row sends one more heartbeat to each peer in its column.
