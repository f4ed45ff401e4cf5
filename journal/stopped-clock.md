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

## What is left

- The loads and reads before the first contact, and whatever the program prints meanwhile.
- A node that is cut off from all its witnesses until those leases run out then trusts strangers. It could only wait for ever.
- A tenancy that is already active may save to itself and two keepers that have just come back, in a race with its witnesses' answers.
- A peer whose clock leaps ahead by half a lease looks the same, and restarts the nodes that hear it.

Each rule has a planted bug. `client_stopped_clock` freezes a real node and its program, with a clock that a preloaded library sets back.
