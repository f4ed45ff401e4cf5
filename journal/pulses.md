# One pulse renews all leases

Status: current.

It goes on from [control-traffic.md](control-traffic.md).

## The problem

Between machines a node of a steady ocean sent 200 heartbeats a second at 100 nodes. They outnumbered the data. At 200 nodes, ticks took 39% of tidewater's profile.

Every batch of an ocean with waits was logged, with each node's tenancies, on test hosts 3 ms apart. A heartbeat is listed under the first reason that fits.

| heartbeats a second, for the mean node | 16 hosts of 1 | 36 hosts of 1 | 9 hosts of 4 |
| --- | --- | --- | --- |
| To its fellow keepers | 15 | 9 | 14 |
| To the keepers of shards that it writes | 26 | 26 | 67 |
| Of shards that it reads | 11 | 35 | 25 |
| Of shards in which it holds nothing any more | 0 | 13 | 4 |
| Of the job record | 0 | 3 | 1 |
| Only in answer to a tenant | 0 | 15 | 10 |
| All, with a few others | 52 | 104 | 121 |

A node has about 28 tenancies. Leases were already by the pair of nodes, and data already counted as a heartbeat. But a rank's data goes to its neighbours, and its leases come from their keepers.
So it is 3.6 heartbeats for each peer, and up to 100 nodes a third to all of the cluster is a peer. No reason is large enough that removing it would reach 60.

## Options

| option | a second, at 100 nodes | |
| --- | --- | --- |
| Renew with three keepers of five | 120, by arithmetic | One failure then stops programs until a fourth has answered. Not built |
| Share heartbeats between the nodes of two machines | 50 to 100 packets, by arithmetic | Nothing for one node a host. Not built |
| A node holds leases only from its own group, and other keepers ask that group before they pass it over | 16 | A split that has the node's whole group on its side blocks a shard whose three keepers are on the other. That loses the bound. Not built |
| The root starts a wave, and keepers renew as it passes | 10 | It renews a node for having answered the last wave, so a death is noticed a period later. Not built |
| **A barrier of all nodes, begun by the leaves** | 14 | Built. It is not tied to an attempt, so it also serves spares, outsiders and the job record's keepers |

[The architecture](../docs/architecture.md#pulses) has the rules. These choices are not plain from it:

- **Presence is a set, and not all or nothing.** A job goes on for days with dead hosts in its list, and one slow leaf must cost only its own links.
- **Both ends take the pulse's age off the lease.** A pulse waits for its slowest node, and would otherwise renew a dead one from after its death.
- **Any node can strike any other.** A reader that only its parent reaches would be renewed for ever, and no writer could evict it.
- **News travels by absence.** Heartbeats also carry the attempt, the state of the disk, grace and the host list. A node stays away from one pulse when any of those changes, and that is all the code that they need.
  The cost of a restart changes at every checkpoint, so the pulse carries the lowest.
- **The tree goes by node numbers, level by level,** so most parents are on another machine, and are witnesses. A tree that gathers each machine first has fewer far packets, and leaves three nodes of four with no witness.
- **Four children.** A leaf sends 4.8 a second, and an inner node 24. Witnesses add about 3.

## Figures

The same ocean, with and without `--tune pulse=false`. Single runs; the digests agree.

| | heartbeats a second: mean; median; most | packets a step |
| --- | --- | --- |
| 9 hosts of 4, without | 121; 121; 131 | 29,600 |
| With | 21; 15; 93 | 23,800 |
| 16 hosts of 1, without | 50; 52; 53 | 15,700 |
| With | 17; 13; 46 | 15,200 |

An ocean of 80 nodes did not finish in the minute that it had, with pulses or without. Larger sizes are from `fdsm-census`, whose light load adds acknowledgements:

| heartbeats a second in a steady step: mean; most | 100 hosts | 400 | 1,000 |
| --- | --- | --- | --- |
| Before | 170; 464 | 220; 1,841 | |
| With pulses | 27; 422 | 28; 1,561 | 29; 3,940 |

The most is the owner of the page that every host reads in each step. With no load, `Pulse.ANodeSendsAsFew*` holds the mean to 16 and the most to 32.

## Looking only at what has changed

Each tenancy was reviewed 2.4 times a second, and each kept shard 24 times. Now tenancies whose five keepers are well share one lease, and a kept shard is calm until a message touches it or some link is in trouble.
A lease for each set of five keepers was the plan. One for all is less code, and a failing keeper costs one pass to find its tenancies.

`bench/control-traffic --rows upkeep`, on 16 cores of a machine whose other 16 were overloaded. The first and last rows are three runs in turns.

| ms a second for a node | 50 nodes | 200 nodes | heartbeats a second |
| --- | --- | --- | --- |
| Before | 23.5, 26.2, 23.6 | 33.5, 36.9, 33.3 | 193; 795 |
| Pulses alone, not in turns | 15.3, 13.1 | 29.9 | 15; 49 |
| With the common lease and calm shards | 8.9, 10.8, 8.9 | 19.6, 25.5, 16.3 | 15; 49 to 63 |

**At 200 nodes that is 0.59, and half was wanted. It is not flat either.** One more run at 200 nodes gave 34 ms, with late pulses throughout.
In windows of three seconds, 200 nodes sent 13 or 14 heartbeats when nothing happened, and took 12 to 21 ms. They sent 50 to 70 while shards came to rest, which probably falls in the benchmark's window.
At 100 nodes, a third of the time is the kernel's, for 53 turns a second, and the largest part of the rest is passes over links that have yet to fall asleep. Tidewater was not measured.

## What failed

- The model found that a promise which is revived at the very moment of the entry must not count as unbroken. The code had the same `<=`.
- *Wrong guess:* that a tenant must check that a pulse follows the last one that it left. The model holds without that, since it cannot be present otherwise.
- Witnesses were first chosen by a hash alone. Among 200 nodes most were outside the row and the column, so they now go by that first. That was a guess at a high count, and did not lower it.
- Six planted bugs escaped the seeded mesh, because a link needs a heartbeat's answer after any absence, and that hides them. They have direct tests, and the model, which lacks that rule, has most of them.
- Stories of rounds, gateways and rests relied on heartbeats to give a node many peers. They now run without pulses, and most have a twin with them.
- A report that crossed the pulse on its way passed for the child's report on the next. So the parent did not wait, and the next report crossed too.
  In seed 262 of `PulseSeeds.NoLease*`, seven nodes of twelve were still absent after 40 calm leases, and all sent heartbeats at the old rate. No lease was too long. A parent now waits for such a child.
- A keeper doubted a quiet tenant only after three quarters of a lease and its patience, counted from the last pulse. One with 0.12 s of grace took a save from a host whose clock had stood still for a lease.
  `Pulse.NothingIsSaved*` showed that in 2 of 12 shakes. The limit is now half a lease with no patience, and 24 shakes pass. `Pulse.NorIfASlowNetwork*` stages that grace, and catches the old limit in 6 of 6 shakes.
  A node that had grace before its standstill is not quiet. Its keepers take its saves for as long as their patience has kept its lease.

## What is left

- **A pulse that is an eighth of a lease late wakes every link,** for about two seconds at the old rate. With 200 nodes on 16 busy cores that happened about once in twenty seconds.
  Where a round trip takes more than about 25 ms, pulses are always late, and add ten heartbeats a second to the old count.
- **Acknowledgements count as heartbeats.** The steward of a page that all ranks update sends one for each request that it only forwards: 93 a second among 36 nodes.
- **Rests now cost more than they save while pulses come,** in releases and their answers. They still shorten the burst after a late pulse, so they stay until that is measured.
- **A quiet link stays in the ticks for four leases** after its last batch. One would probably do.
- **A broken link is found when it is first used,** and no longer by a heartbeat before that. The request that finds it pays for the search.
- **A restart still costs the job record's steward a few messages for each host** (`record-steward-recalls-all`). A release must reach a keeper from its tenant, and gathering those on the tree needs a change to resets.
