# Growing the cluster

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
| 1,000 | Probes and dials kept a full network full | [overload.md](overload.md) |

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

## What would break at 10,000

| what | why | a way out |
| --- | --- | --- |
| Programs that read all over the block | 10,000 connections at every node, and 10 MB a second of heartbeats, though in few packets | Readers' leases through a tree, or giving up copies to end tenancies |
| A reset of a shard that everyone reads | Every copy is dropped and fetched again through one steward | Let a tenant keep a clean copy by naming its version |
| Starting a job | Every launcher changes the one job record. 400 hosts take 15 to 20 s | Gather through a tree |
| The views of all shards at every node | 160,000 shards take about 20 MB, and a new keeper is announced to every node for each shard | Keep only those in use, and learn by redirect |
| The survey before each attempt | One node asks every shard, and all five keepers when the answer is late | Ask through the barrier's tree |
| Invalidations | Two levels of 100 messages each | A third level, as barriers have |
| Failures | With one every few minutes, going back to a checkpoint takes all the time | Restart only the neighbourhood of a lost rank |
