# Growing the cluster

Status: current, but for readers' registrations and heartbeats: see [lists.md](lists.md).

**The problem.** What a node sends, holds and scans should follow its own work, not the size of the cluster. Between small machines a lone
packet costs 0.25 ms of processor time at each end (the founders' figure), so packets count most. The other figures were measured, in the
simulator or on one 32-core machine at a load of 100 to 400, of which these runs got about six cores.

## Counts

`fdsm-census --hosts 50 400 1000`: every host has 160 MB, and four times a second writes a page and reads a hot page and two neighbours'.
Batches a second, as the mean and the most of any node:

| phase | 50 hosts | 400 | 1,000 |
| --- | --- | --- | --- |
| Start | 57 / 98 | 57 / 98 | 57 / 118 |
| Idle, with 8 peers | 26 / 28 | 26 / 28 | 26 / 28 |
| Steady | 132 / 240 | 187 / 1,620 | 192 / 3,916 |
| One host dies | 149 / 270 | 201 / 1,624 | 206 / 3,929 |
| Its seats are filled | 146 / 255 | 203 / 1,632 | 207 / 3,995 |
| Longest wait at the death | 1.33 s | 1.53 s | 1.31 s |

The mean is flat. The most is at the keepers of a shard that every host reads, such as the job record's: 3.3 heartbeats a second for each host.

Real nodes with a 64 GB block and no load take 15 to 17 MB, 9 or 10 connections and 0.6% of a core each, at 50, 400 and 1,000 nodes. A barrier
among 1,000 ranks on 1,000 nodes runs at the default lease with nobody fenced.

## What broke

| size | what | now |
| --- | --- | --- |
| 40 | Long turns lost leases | [overload.md](overload.md) |
| 64 | Scattered reads make a node a tenant of every shard. Each registration took 20 packets | 10, shared by all shards with the same keepers |
| 64 | Every tick looked at every tenancy: 0.9% of all time with 545, and a 64 GB block has 4,096 | Those with half a lease left are passed over |
| 400 | Probes of late links and hedged saves fed the overload that caused them | [overload.md](overload.md) |
| 400, by calculation | Neighbouring shards shared four of five keepers, and saves always went to the same three. Tidewater's boundary pages fill 8 shards of a 64 GB block, so 10 nodes would have stored an eighth of all faults, three times over | Neighbouring shards share no keeper from 20 hosts on, and the two keepers beside the steward vary by run of pages |
| 400 | Tidewater makes every node a peer of every other: 530,000 heartbeats a second at the default lease, at 50 to 90 µs each | Rounds, below |
| 400 | After any crash the hot pages' shard is reset, and every node rereads 2,600 pages. The steward sent 35% of the million copies itself, which filled its link for 10 s | It relays nearly all copies of a page with 64 readers, and readers do not ask again while late copies keep coming. The million requests still pass through it |
| 400 | Ten seconds after a crash, 200 replacements began at once on 16 neighbours, each recalling 400 tenants. Four healthy nodes lost leases, and clients waited 9.7 s | They are spread over four leases |
| 400 | Four bound nodes on four cores polled with half the machine, and took it from the network's threads: 651,000 faults a second against 731,000 unbound, and 855 steps an hour against 920 | No binding when the cluster spans machines |
| 400 | Couriers, made for 1,000 nodes, cost a job a third of its rate | Not used where a machine can afford all its connections: [couriers.md](couriers.md) |
| 1,000 | Probes and dials kept a full network full | [overload.md](overload.md) |
| 1,000 | Half a million connections at once lost a rank with no failure | [couriers.md](couriers.md) |
| 1,000 | Every peer of one slow node questioned, probed and dialled it | Each does so less often, the more hosts there are. Only its row and column greet its deputy |
| 1,000 | A stall between two machines ended healthy nodes' sessions | Relays are first sought on a third machine |

A shard's steward still takes a copy of every save in it, so 16 MB of contiguous pages cannot be rewritten faster than one machine receives.
Striping pages over shards would spread that, but a rank's 160 MB would then have hundreds of keepers to send heartbeats to, where it now has about
fifty. The ocean is the main job, so shards stay contiguous, and `fdsm bench tidewater --spread-boundary` measures the other layout.

The ping to every node after a change in the job record was suspected, and left: the nodes that learn the change from a peer do not repeat it.

## Heartbeats in rounds

A tenant needs a fresh answer from three keepers of every shard that it has a copy from, which for scattered reads means every node.

| option | verdict |
| --- | --- |
| Ask and answer at half the rate | Saves half, and leaves less of the lease in hand. Not built |
| Only three keepers of five | The other two have expired just when they are needed. Not built |
| A longer lease under load | It cannot be taken back when the node dies. Not built |
| **Along the rows and columns of a square** | **Chosen.** The heartbeats are unchanged, so leases need no new argument. 2√N packets a round, and at most 25 ms of delay |

At 400 nodes a node sends 140 to 190 empty batches a second where it sent 1,330. The nodes of a row fall into step by starting their round when
a neighbour's arrives. A heartbeat in a round may overtake messages, and says nothing about their route. Two bugs came of that. The simulator found
a lost message that was never sent again. Reading found a heartbeat that could claim to have given up old echoes when it had not. Half of the
simulator's seeds now use rounds from three peers on.

The more peers a node is in touch with, the longer it searches for the only relay across a cut. Relaying copies from 32 readers on raised the misses of
`Cuts.TheOnlyRelayInACrowdIsFoundWithinTheBound` from 2 to 26 in 400 seeds, so the threshold is 64. Larger clusters have that weakness anyway.

## 1,000 nodes through a crash

Tidewater clients with 24 MB each, ten nodes on each of 100 machines of 4 cores, and a lease of 1.25 s. One machine lost power 19 s into the load. One run:

| what | measured |
| --- | --- |
| Wrong reads; healthy clients fenced | None; none |
| Faults a second, before and after | 520,000; 480,000 |
| Longest wait at the crash; 4 s later; while warming up | 2.4 s; 2.8 s; 2.1 s |
| All shards whole | After 17 s |
| The busiest node's processor time to the median | 1.6 |
| A node's memory; its connections | 96 MB; 847 |

The 2 s bound does not hold at this size. In a second run, with no failure, 150 shards were reset at once, apparently because one machine was slow for under a second. That cost waits of 2.3 s, and fenced nobody.

A row does not stay in step under this load. A node sent 950 packets a second with nothing but others' heartbeats, in the run that counted them, where 250 would do: a third of
its machine's packets. Holding them for longer when round trips are long is the next thing to try.

## What would break at 10,000

| what | why | a way out |
| --- | --- | --- |
| Programs that read all over the block | Each node would send 7 MB a second of heartbeats and pass on as much again. Connections to busy peers are rationed but not capped, and at 1,000 nodes most pairs had one within a minute | Readers' leases through a tree, or giving up copies to end tenancies; a cap on connections |
| A reset of a shard that everyone reads | One steward recalls all 10,000 tenants, and each registers again with five keepers | Recall and register along the rows |
| Early recalls | Some machine is always slow for most of a lease, and resets every crowded shard that it writes | Begin early only when the writer's deputy is silent to several keepers |
| Starting a job | Every launcher changes the one job record. 400 hosts take 15 to 20 s | Gather through a tree |
| The views of all shards at every node | 160,000 shards take about 20 MB, and a new keeper is announced to every node for each shard | Keep only those in use, and learn by redirect |
| The survey before each attempt | One node asks every shard, and all five keepers when the answer is late | Ask through the barrier's tree |
| Invalidations | Two levels of 100 messages each | A third level, as barriers have |
| Failures | With one every few minutes, going back to a checkpoint takes all the time | Restart only the neighbourhood of a lost rank |
