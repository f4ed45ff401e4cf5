# One host that lost most of its packets delayed healthy hosts, again and again

**Found by** an independent test of load and the network.

**How it showed.** One host of six dropped 60% of its incoming packets. Calls on the other five waited 4 to 8 s, many times over. Cutting the host off cost 1.4 s, once.

**Cause.** Enough got through to renew its leases, so it stayed an owner, a reader and a steward, and each message to it waited while TCP backed off. A recall that it did
not hear cost two leases. As a steward it ended the leases of healthy hosts. When its own ran out, it was let straight back in.

**Fix.** A node whose peers are late sends their deputies four questions at once, and counts the answers. A cut or a death loses all four, and a full queue delays those that pass, so
neither counts. If it loses 40% to most machines, and those do not say that they lose packets too, it stands aside. It saves what it can and releases its shards, says that it keeps
nothing, runs no resets, and its peers stop renewing it and carry nothing through it. It returns when its loss has been under 15% for most of a lease. Leases are safe as
before: peers treat it as a node that does not hear them.

| option | verdict |
| --- | --- |
| Peers judge it by the age of unacknowledged messages | Not built. Each keeper would flap by itself, and a slow link looks the same |
| Strikes for each node, with a doubling bar | Not built. The first failures, and each return, would still cost several seconds |
| It goes on with calls that take no pages | Not built. It would still be a tenant, whom each recall waits for |

**Test.** `PacketLoss.*`, and a lossy host among the simulator's faults. The earlier story of a host that hears in bursts now also loses datagrams, as such a host does.
With the test's script, at 50, 60 and 70%, the longest wait fell from between 3.6 and 5.8 s to under 1.8 s.

**Cost.** That host's own programs wait until it is mended, where they used to crawl, and it is replaced as a keeper. While a peer is late, a node sends about 120
datagrams in each lease. If all hosts begin to lose many packets at once, some may stand aside until they hear that they are not alone.

**Still open:** `lossy-host-renewed-late`. The host needs 0.8 s to learn of its loss. If it is renewed late in that time, and then hears too little to finish its saves, others wait a lease from there.
With a lease of 1.5 s, 5 of 200 simulated runs had a wait of 2.0 to 2.2 s. Nothing was built for it.
