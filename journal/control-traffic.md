# Control traffic that does not grow with the cluster

Status: current.

It goes on from [lists.md](lists.md).

## The problem

400 hosts did not start on eight cores. On 100 real machines, a node of a steady ocean sent 380 heartbeats a second and had 165 connections, though it used 20 shards.
A trace of every call that keeps a link going, by its call site, showed five causes at 200 hosts.

| cause | change |
| --- | --- |
| Rounds began at 65 peers, and then made peers of a whole row and column. From about 200 hosts on, those kept the count near or over 64 | Count only the peers outside the row and column, and scale that up |
| Each steward told every host of its moved seats, and each host answered. That was N² links, and began everybody's rounds | Along the row, and then down the columns |
| A host held leases from fifteen keepers for its launcher alone: of the job record, its own lock and its neighbour's | Eight neighbours' locks share a page |
| Each tick made about ten passes over every link that had ever been used | Links and routes sleep after four leases |
| The leading launcher's node asked every shard about a restore, and all five keepers of each that was late | A delegate for each group asks, and repeats |

## Figures

`bench/control-traffic`'s job, on eight cores of a busy machine, with memory durability. Single runs. The changes were built together, so each gain is read from its own kind of traffic in the trace.

| count for each node, at 200 hosts | before | after | by |
| --- | --- | --- | --- |
| Keepers whose leases it holds, itself included | 20 | 15.4, measured at 400 | Shared lock pages |
| Heartbeats a second, while its job only meets | 150 to 230 | About 115, and 120 to 130 at 400 | That, and the end of rounds |
| Connections after a start | 135 | 95 | Mostly announcements |
| Node 0's questions to shards after a failure, with its launcher's survey | 2,060 | 250 | Delegates |
| Processor time, ms a second | 26 | 19 | All. Sleeping links were not measured apart; their passes were about a tenth |

## What is left

**400 hosts still do not start in 45 s on eight cores.** Each then has 20 ms a second. A turn with cold caches costs about 135 µs, and 26 peers and the ticks make about 130 turns a second, so the cores stay full.
The job record's five keepers answer every host, 1,500 heartbeats a second each, and get no larger share. The start's own work is about 21 s of processor time in launchers and 100 s in nodes, so 15 s is the roofline.

**Node 0 still sends 6.4 to 8.5 times the mean after a failure.** It is the steward of shard 0, which has the job record and also the block's first pages. A restart resets that twice, and every host is its tenant: about twenty messages for each.

| option | why not |
| --- | --- |
| Bare heartbeats as arrays in the rounds | Only five nodes of a steady job keep rounds now. It would help those, and readers of the whole block. Not built |
| A shard of their own for the control pages | Restores could skip it. It changes the stored layout. Not built |
| Fewer heartbeats under load | The lease stays as long, so programs would stand still |
| All nodes' heartbeats at the same moments, to share wake-ups | Not tried |

## What failed

- Routes went to sleep and never woke, since their usual lookup did not wake them. Small clusters' stories found that at once.
- Delegates that did not repeat their questions left that to node 0, whenever a reset took a sixth of a lease.

`tests/protocol/mutants/bugs/large_clusters.toml` has the rules.
