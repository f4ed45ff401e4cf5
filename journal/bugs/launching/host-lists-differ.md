# `status` said healthy while hosts went by different lists

**Found by** an independent test of the operator's tools.

**How it showed.** Two `cluster add` commands reached the hosts in different orders, so node 6 was one machine for some and another for the rest.

**Cause.** Lists were compared by their number of entries and marks.

**Fix.** They are compared by a digest of every address, port, domain and mark, which each batch carries.

**Test.** `Finding.ASurveySaysThatHostListsOfOneLengthDiffer`.

**Cost.** None.

## The node was still not refused

Two machines under one number could each fill that node's seats, so two sets of three keepers might have no machine in common.

| option | verdict |
| --- | --- |
| Each host refuses the machine that it does not list | Each camp then has its own, which is the danger itself |
| Hosts with conflicting lists refuse each other | A mere change of address would split the cluster while the list spreads |
| Everybody who hears of the conflict refuses that number | Chosen. It costs one node |

**Fix.** Peers whose digests have differed for two leases, and 2 s at least, send each other a digest of each entry (`link/disputes`). Nothing is taken from a node whose entries differ
until three leases after the last such message. Before that, as the two machines' starts supersede each other, neither counts for long.

**Tests.** `Finding.ANodeThatHostsListDifferently*`, `Finding.AnAddressThatChanges*`.

**Cost.** A node whose address has changed is out of use until every running host has the new list.
