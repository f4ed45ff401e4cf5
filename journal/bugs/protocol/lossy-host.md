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

## Late renewals

The host needs 0.8 s to learn of its loss. If it then hears too little to finish its saves, others wait for its lease. With a lease of 1.5 s, 30 of 1,200 simulated runs had a wait of over 2 s.

**Partly fixed.** Keepers counted that lease from the last batch that the host had heard, although most such batches had renewed nothing. A host that stands aside now says which one did (`Batch::leased_from`, a
new field in wire protocol 7). `OneLease.ThatOfAHost*` shows it, and `TwoLinks.NoOrderOf*` now has such hosts too. The cost is that the host has less time in which to hear that its last saves have arrived.

**Still open:** `lossy-host-renewed-late`, in about 30 of 4,800 runs, with waits of up to 2.4 s. In the five that were traced, two other keepers had really renewed it in those 0.8 s. Its locks may rest on that lease,
so it is waited out. `PacketLoss.HostThatLosesMost*` has 20 runs, so about one in eight changes of the simulator's random numbers will fail it.
