# Overload

Status: current.

**The problem.** A node has one thread, and its leases are renewed only between that thread's turns. On a crowded machine,
`fdsm bench tidewater -n 40 --rank-size 4M` lost a rank with no fault injected. All figures here were measured, on a 32-core virtual
machine that other work kept at a load of 60 to 200.

## Causes

A temporary log line gave each long loop's wall and processor time.

| finding | figure |
| --- | --- |
| Turns had no bound. The longest came while the block was being filled | 15 to 40 ms of processor time, stretched to 300 to 970 ms with 40 nodes on two cores, and to 2.3 s with 400 nodes |
| A batch counts as a heartbeat only when all of it has arrived, and a read took 256 KiB of a 1 MiB batch | Four such turns with no sign of life |
| A late answer was probed every 50 ms, and each probe asked for an answer at once. Under load every answer is late | At 400 nodes, 2,106 of a node's 2,865 batches were empty |
| A save was hedged to the other two keepers after 30 ms, or four times the mean wait | 565 of a node's first 588 saves; 18% over a 64-node run |
| One suspected writer starts a recall, and a recall closed the sessions of all who took a lease to answer | From reading the code, not measured |

The first guess, the 64 MiB send queue, was wrong: the window of 768 saves keeps queues far below it, and no batch was dropped.

## Options

| option | result |
| --- | --- |
| Bound a turn: 768 page steps, 2 MiB read, 30 pages a batch | **Kept.** Not enough alone: 400 nodes on about six cores still lost a rank |
| Probe less often when many links are late | **Kept.** A single broken route is probed as before |
| Hedge only when a keeper has stopped answering, or has answered a later save | **Kept.** Hedged saves fell from 18% to 4% at 64 nodes |
| No turn counts for more than a twelfth of a lease against other nodes | **Kept.** Before, only a gap of a sixth was forgiven, so a node that crawled blamed its peers |
| Ask for patience: every batch says how long its sender has lately been held up | **Kept**; see below |
| A second thread for heartbeats | Not built: it would renew the leases of a node whose main thread hangs, and at 400 peers it is too much work to stay prompt. A thread that only answers questions was; see "The deputy" |
| A higher priority for the node | Not built. It needs a privilege, and does nothing against other nodes on the machine |
| A longer default lease | Breaks the 2 s bound for everyone |

## Patience

The daemon measures how much longer each loop took than it meant to sleep. Eight times the recent worst, beyond a fifteenth of a lease, is
added to every timer that blames another node: by that node, and by its peers for it. It is capped at eight leases and fades by a third each
lease. A stop by signal is not counted. Only keepers' waits grow, never a tenant's lease, so no safety promise depends on it: a node that is
too slow to renew stops its programs, which sheds load.

That alone had two faults. An overloaded node that then died was given up as much as 12 s later, and a node that stood still for a whole
lease with no warning was still fenced. It remains as the rule for a peer whose deputy has never answered.

## Result

`taskset -c N fdsm bench tidewater -n 40 --rank-size 4M --threads 16 --seconds 2` puts 40 nodes and 640 threads on one core. Side by side,
three runs each: 2459ec2 lost a rank in all three, and ac2bd7e finished all three, with nodes held up for 0.5 to 1 s.

## The deputy

`fdsm bench tidewater -n 128 --rank-size 4M --threads 4` on two cores still lost a rank, or made no progress in 100 s. Rounds of heartbeats
([scale.md](scale.md)) did not cure the first. A log line for each long loop, and one for each ended lease, which has stayed, showed why: a
node that had asked for no patience stood still for 1.6 s, and others for up to 3.4 s. No rule that looks at the past can foresee that.

| how to tell starved from dead | verdict |
| --- | --- |
| More patience for everyone | Breaks the 2 s bound |
| The peer's kernel still acknowledges TCP | Also true of a stopped process, which must be given up. Not built |
| A thread that writes heartbeats on the TLS streams | Needs a lock that the starved thread holds half the time, and sends to every peer. Not built |
| **A thread that answers when asked, over UDP** | **Chosen.** It costs nothing until a node is missed for 600 ms, and nothing queues ahead of it |

The deputy vouches only if the node's thread is late and runnable, so a node that blocks on its disk is given up as before. Its answer
lengthens waits, never a lease. If it is silent for 900 ms too, all patience is withdrawn, so a dead node costs one lease however overloaded
it was. The price: a node that is starved for good delays others for nine leases, and the port must be open for UDP.

*Wrong guess:* that a deputy need be greeted only once its node is overloaded. The simulator cut a node off between the two, and it kept 12 s
of patience. Every peer's deputy is now greeted at first contact.

Where all nodes crawl, all miss each other, and questions and answers became over half of the packets: two runs of three made no progress in two
minutes. A node that crawls itself now asks only when its patience is about to end. Two runs of two then finished, in 80 and 97 s, with nobody fenced.

## A full network

1,000 nodes on 100 machines lost a rank a few seconds into tidewater, and then never recovered. Each machine sent 62,000 packets a second,
twice what it could carry, with 12,000 retransmissions and 11,000 dials, and moved no pages. No node was short of processor time, so nobody
asked for patience. Late answers brought probes, relayed probes and direct heartbeats; TCP gave up after a lease; dials were repeated every 250 ms.

| change | why |
| --- | --- |
| The median round trip earns grace as a long loop does. Each batch says how long its echo was held | One number already slowed every retry. The median ignores a few broken peers |
| A tick sends at most 24 heartbeats, 14 probes and 16 questions to single nodes | Round trips tell of a queue only after it has formed |
| TCP's timeout and the patience with a dial grow with that grace, and with the number of unanswered dials | A fresh connection costs eight packets |

With 400 nodes on 100 machines, cutting off a tenth for 5 s used to fence 11 healthy processes and leave the cluster at a standstill for the
remaining 25 s. Afterwards it fenced none, and the rate was back in 16 s. One run each. 1,000 nodes on 100 machines still lost a rank:
ten nodes share 30,000 packets a second, and the burst of connections and registrations at the start exceeded that for seconds. [couriers.md](couriers.md) ended that.

*Wrong guess:* the first ration made things worse. A new link counted as late while it connected, a late link left the rounds, and so a thousand
links shared 480 heartbeats a second. A late link now keeps its place in the rounds, and gets direct heartbeats as well.
