# A cluster and a moved copy of it mixed their pages

Status: fixed by [each-move-draws-a-number.md](../../each-move-draws-a-number.md), except for a copy whose addresses are edited by hand.

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A copy had been moved to other hosts, one of which the original had retired. With both running, each read the other's values, and acknowledged writes were overwritten.
- **Cause:** A copy keeps the id and the key, and the greeting had only node numbers. Differing lists were compared only after two leases.
- **Fix:** The greeting has a digest of the addresses that its sender lists for both ends, and they must agree.
- **Test:** `Transports.ANodeOfAMovedCopy*`.
- **Cost:** A node whose address has changed cannot connect to a host until that has the new list. It was refused after two leases before.
- **Left:** If the two list several hosts in common, and one of those runs a node of each, these two still hear each other until their lists are compared (`copies-share-several-hosts`).

## Tried, and taken back: hearing a peer only once its list has agreed

A start of a peer was heard only after its list had agreed with this node's, by its digest or else entry by entry. That ended the mixing. An independent test
then broke it twice, in ordinary operation:

| What was done | What happened |
| --- | --- |
| `cluster add` had not yet been given on one host | That host and the new node can talk only through a relay, and the lists were exchanged directly. Their calls took 0.46 s for 0.01, and the new node got 6 turns at a lock for 280 |
| One host had missed a change of address, and two nodes restarted | No node served until the lists agreed |

The first could be mended. The second could not, since a list with one outdated address looks just like that of a copy with one host moved. Differing lists are part of every
change of hosts, while the mixing takes two copies of one cluster that run at once, each on some of the same hosts. A mark that a move leaves in the description
would tell them apart, but a host that has missed a move would not have it. That was not built.
