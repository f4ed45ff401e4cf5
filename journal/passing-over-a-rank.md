# Whoever passes over a rank's node first ends its attempt

Status: current.

**The problem.** A thread that is deaf to its timer, or a host whose [clock stood still](stopped-clock.md), loads its old copy after a pause. Nothing can stop that load.
It needs others to have given the node up, and that ended the attempt only if the node was a writer of the shard. A rank that had only read it went on, to a checkpoint or a status of 0.

| option | verdict |
| --- | --- |
| The node ends its attempt whenever a lease lapses under a mapped page | A suspended job, or a pause that nobody noticed, would lose its work. A frozen clock shows no lapse |
| The node renews every lease before a checkpoint or an exit | Each checkpoint would wait for all the shards that its ranks have read |
| A keeper ends the attempt when a lease runs out | A keeper that was itself cut off sees all leases run out. A lost release looks the same, and a subscriber never says which shards it reads |
| **Keepers name the attempt, and the owner or the steward ends it once the node has failed to answer** | Chosen |

An owner has asked already, with its invalidation. A steward asks with `Leave`, and waits a tenth of a lease for a node that is silent, or two fifths for any other, or until the job's patience with it is over. It does not ask if another keeper has the release, or if a lost writer has ended the attempt, which is the usual case.
One keeper's word must do, since the three that gave the lease and the three that answer may have only one in common.

**A rank that no keeper has heard of.** It can map a copy that its node had before the job, with no message. Holding back its first access would add a round trip to every start, and the node does not see that access.
So its own node ends the attempt, if a lease from before the rank came runs out under a visible page. The node calls its keepers when a rank comes, which leaves about a tick for that. It needs a sound clock, and otherwise the rules for a standstill apply.

**The price.** A job that does not restore now fails if a host that only reads is silent for over a lease, while another needs its pages. It did so before if that host had written.

**What is left.** A process outside a job has no attempt to end. Nothing takes back what a rank has printed, or has written by a call before its node hears the news.
