# Its own saves got a program killed on a slow link

**Found by** an independent test of load and the network.

**How it showed.** On a host with 10 Mbit/s, a program that stored 10 MB and synced was fenced within seconds.

**Cause.** At least 112 pages were under way, three times each, and heartbeats waited behind them. Late saves were then sent again, by the hedge and whenever a way seemed broken.

**Fix.** Parcels for other machines leave at a measured pace, which starts at 128 KB. While the link is full, hedges wait longer. A parcel whose keepers seem gone is held back, and bulky saves are not repeated for a change of way. Pacing alone was not enough where the queue of the link is short: quick echoes through relays widened it again, so it widens only by the waits of the saves themselves.

**Test.** `SlowLink.SavesLeaveRoomForHeartbeats`. On real nodes, 10 Mbit/s with queues of 20 to 500 ms and 5 Mbit/s with 50 ms pass.

**Cost.** Between machines, a burst of more than 128 KB after a pause takes one or two more round trips. A link that falls back in the middle of a burst can still cost the lease.
