# A host whose clock stood still finds out from the first batch

Status: current.

It replaces [clock-stands-still.md](bugs/locks/clock-stands-still.md), whose argument holds for the first load only.

## The problem

A virtual machine that is frozen with its clock wakes with leases that look good. Its programs load old bytes, which nothing can prevent. But they also went on: what they computed was saved and
acknowledged wherever the node still had rights, or got them anew, and a job could end with status 0.

## Options

| option | verdict |
| --- | --- |
| Act when a keeper says that it has closed the session | Too late. Other keepers, which never needed to close theirs, acknowledge saves meanwhile |
| Confirm every lease with a round trip before each acknowledgement | Complete, but each write would wait for all the node's keepers |
| A clock for the whole cluster, passed on in every batch | It leaps when two parts of a cluster meet, and would end healthy programs |
| Drop every batch that has taken long | Starves slow links, and overloaded nodes |
| **Compare each pair's stamps, on both sides** | Chosen. It needs no new field |

**The node that woke.** It sent a batch at s, which the peer had at P. A later batch has the stamp Q and arrives at r. P and Q lie between s and r, so Q − P cannot exceed r − s by more than the drift,
whatever the delays. If it does by half a lease, the engine does nothing more, not even with that batch. Any acknowledgement of later work is such a batch. Half a lease is less than the shortest stop for which a host that was in touch is given up.

The node then starts again, as after a crash. Fencing its programs would not do: their bytes are also in dirty pages, debts, saves under way and queued grants.

**Its peers.** Its saves may arrive before it has heard anybody. So after a silence of three quarters of a lease, a peer drops the messages of any batch whose stamp is half a lease too old, until one echoes something newer. Heartbeats still count.
That also drops true stragglers, which are sent again if they matter. A batch from a node whose clock has run passes at once.

**Strangers.** A peer that the node has not heard for two leases has no stamps to compare, or allows too much for drift. The first version acknowledged a write through only such keepers.

| option | verdict |
| --- | --- |
| Ask a witness, a peer on another machine that was in touch throughout, beside the first batch to a stranger | Only a race |
| Hold back all messages to or from strangers | Each keeper would also delay its new tenants, for up to a lease if its witnesses were dead |
| **A stranger's promise counts once a witness has echoed a later batch** | Chosen. A tenancy among strangers takes one more round trip. A node whose witnesses make no quorum with its machine has no lease, and does not wait |

**No witness in reach.** A node that was also cut off from all its witnesses trusted strangers once those leases had run out, and saved through them.

| option | verdict |
| --- | --- |
| Wait for a witness, or end the programs | A node that was only cut off would not be served by three healthy keepers in its reach |
| Compare wall clocks | They need not agree, and a time daemon sets the frozen one right |
| Hear from every host in turn, so that none is a stranger | Idle traffic that grows with the cluster |
| **The cluster's clock after all, as a second opinion** | Chosen. Two numbers a batch |

Each batch has the time since the earliest start that its sender has heard of, and a node takes the highest reading (`link/cluster_clock`). A gain of half a lease beyond 3% is a leap. While one stands, no stranger's promise counts.
A witness's answer clears it, so parts of a cluster can still meet. With no witness for a lease, the node starts again. Readings of different origins are never compared.
The first version also restarted nodes that had never had a lease, and so had no witness: a new start took its first reading from its frozen neighbour.

**A short stop of a host that is cut off.** Its leases end late by the length of the stop, so its programs can load old bytes for that long. Under half a lease, it used to go on afterwards.
The stamps do show such a stop. Ending every node that finds one would make each live migration a crash. So the node notes it (`ShortStop`), and starts again only if a lease from before it reaches its true end with no renewal.

## What is left

- The loads and reads before the first contact, and whatever the program prints meanwhile.
- A standstill of less than 3% of the time in which the node hears nobody, plus a sixtieth of a lease. Its stamps are exactly those of a cut-off host with a slow clock, which must go on, so no rule can tell the two apart.
- One of under half a lease, for as long as the node hears only peers that it has never met. Peers also take such a node's first saves, which look merely delayed.
- A tenancy that is already active may save to itself and two keepers that have just come back, in a race with its witnesses' answers.
- A peer whose clock leaps ahead by half a lease looks the same to a node that has [no other witness](bugs/locks/peers-clock-leaps.md).

No rule can keep all stale work from being saved. A host may be frozen together with three keepers of another shard, and cut off with them from the rest. They wake in the state that they would be in if they had only been cut off,
and then three healthy keepers must take the host's write in time. `StoppedClock.AHostThatIsFrozenAndCutOffWithThreeKeepers*` runs both histories.

One more rule was built and taken out again. While any lease was in its second half, a node held back its saves and shipped operations until a witness had echoed a later batch.
That kept a short stop's stale work off the disks (`StoppedClock.AShortStopThatOutlastsALease*`), though not out of its program. But a host that hears only in bursts is in that very state, and then needs two bursts for a save.
Healthy hosts waited 2.35 s for it in `PacketLoss.HostThatHearsOnlyNowAndThen*`, which breaks their bound with sound clocks.

Each rule has a planted bug. `client_stopped_clock` freezes a real node and its program, with a clock that a preloaded library sets back.
