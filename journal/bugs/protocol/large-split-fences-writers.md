# A large split with one bridge ends healthy writers when processors are short (open)

- **Found by:** An independent test of the fixes to relays.
- **How it showed:** With 132 hosts on four cores, and all links cut between a group of 45 to 65 and the rest but through one host, writers
  died in 19 of 24 rounds. With 0.2.0 they did in 2 of 15, and on eight cores in 0 of 5.
- **One cause:** After the scouting of [distant-relay](distant-relay.md), a node tried four of the hosts in reach for each lost peer at each step, and
  went on after it had found a relay. Nearly all of those are on its own side, and pass the batch on to the bridge. The bridge's queue made more
  peers late, and so began more searches. In the simulator, at 30,000 packets a second for each host, one split sent 1,435,000 batches in 6 s
  where 0.2.0 sent 206,000.
- **Its fix:** All of a node's searches share four such tries a tick. While it has a relay to recommend, it neither scouts nor makes them.

  | batches in 4 s, ten simulated splits | thousands |
  | --- | --- |
  | 0.2.0 | 97 to 147 |
  | The shared tries alone | 103 to 183 |
  | With no scouting once a relay works: **kept** | 102 to 159 |
  | Also with no scouting for several lost peers, which distant-relay needs | 103 to 162 |

  Leaving out relays that are themselves reached by a detour changed next to nothing.
- **Test:** `Cuts.SearchesOfALargeSplitDoNotFloodItsOnlyBridge`. Without the fix a queue reached 1.8 s, and 20 leases lapsed.
- **Cost:** Simulated, with 144 hosts: where a writer is cut off but for a distant bridge, a request for its page takes up to 0.3 s longer, and 1.3 s at most.
  If the writer had needed another relay a second before, it takes up to 0.43 s longer, and 1.53 s at most. A split still takes 25 to 55% more packets than with 0.2.0,
  which was not traced.

**That did not cure real nodes.** These rounds had 24 writers each, and ran in turns on four cores that other work shared, at a load of 70 to 180 on 32 cores.

| build | rounds | writers ended |
| --- | --- | --- |
| 0.2.0 | 8 | 64 of 192, in 6 rounds |
| With the fix | 8 | 164 of 192, in all |
| Before the fix | 4 | 90 of 96 |
| With the fix, and without scouting, the questions about packet loss, the dial beside a stuck stream, the search's tries of detoured relays and the race beside an unwatched courier | 5 | 89 of 120 |

So taking the scouting back is not enough. A round that fails makes over 10,000 dials a second, with 0.2.0 too. Two leads were not followed:

- Just after the cut there were 1,400 to 6,000 dials, against mostly 100 to 300 with 0.2.0. A try through a host on this side makes that host dial across the cut. And a slow node
  discards late answers to its scouts, so it may take a large part for a small one.
- Before the cut, the nodes already used more processor time than those of 0.2.0 in every pair of rounds, by about a tenth, and nearly all that there was.

At 3,000 packets a second for each host, the simulated bridge is still flooded, as it is with 0.2.0.

## The bridge starves, and datagrams take its time

**Method.** 132 nodes with memory durability run on four cores, each on its own loopback address in one network namespace. Each of 24 writers stores to a page of its own every 20 ms, and
syncs every fifth time. Then nft drops all packets between a random group of 45 to 65 and the rest, but for one host. Writers are counted after 4.5 s, and `/proc/net/snmp` gives dials and datagrams.

**What happens.** In traced rounds the bridge was found within 0.4 s. But once the cores are full it gets one node's share, and is held up for 0.3 to 0.5 s at a time. It asks for grace, which the nodes behind
it do not get: their deputies are out of reach, so they count as gone. So all work just after the cut counts. In the first half second the nodes sent 50,000 datagrams a second, and 0.2.0's 8,000 to 12,000.

**Fixes.**

- The look for packet loss sends one volley a tick until one comes back in part, and ends after three whole ones. It sent at least twenty.
- A stuck stream whose peer answers no size is asked about once a lease.
- Late answers to scouts count, and a new tip puts the scouts off.

| in turns | rounds of each | writers ended | datagrams a second, at first |
| --- | --- | --- | --- |
| A block of 16M: 0.2.0, before, and with a first form of these fixes | 3 | 0, 5 and 0 of 72 | 8,000, 50,000 and 21,000 |
| 32M: 0.2.0, and with these fixes: **kept** | 5 | 3 and 20 of 120 | 9,000 and 24,000 |
| 32M: 0.2.0, and with no scouts for 0.75 leases from a node that hears six others | 4 | 11 and 25 of 96 | 10,000 and 21,000 |
| 16M, on a busier machine: 0.2.0, before, and with no scouts, volleys, sized questions or dials beside a stream | 2 | 17, 20 and 10 of 48 | 13,000, 51,000 and 3,000 |

**Tests.** `Cuts.ASplitCostsEachHostFewDatagrams` (81 a lease before) and `PacketLimits.CutCostsTwoRounds*`. The change to the scouts has none of its own.

**Cost.** Packet loss may be noticed a tick or two later, and rarely a lease later.

**Taken back.** The measured builds also left out the first dial to a peer whose deputy had answered before. An independent test then blocked UDP in a running cluster and gave one host a wrong MTU.
Its stall outlasted the lease, and its writer was fenced in 8 of 14 runs, against none before. Dials are dear only where many nodes share few cores, so that dial is made again.

**Still open,** as `slow-bridge-is-flooded`. It takes real nodes that are short of processors.

## With a budget for late machines

[That budget](../../overload.md) rations only machines that answer late. Those across a cut are silent, so it does not cure this. The same method, with the builds side by side:

| cores | build | writers ended | dials in 4.5 s, thousands |
| --- | --- | --- | --- |
| 4 | Before; with the budget | 1; 0 of 96 | 4 to 40; 4 to 7 |
| 2 | Before | 7 of 72 | 15 to 26 |
| 2 | With the budget | 46 of 240 | 4 to 46 |
| 2 | Also the relay's grace for the peers behind it, and unanswered dials spread five times as far | 24 of 168 | 4 to 53 |

Single rounds range from 0 to 11 of 24, so neither difference on two cores is established. The last build was not kept. The budget may put off a search's second step where all machines are late.

## With patience behind a bridge

A keeper that misses four machines, deputies and all, and has lately seen a relay at work, waits four more leases before it takes anybody's rights (`link/split`).
`Cuts.ALargeSplitEndsNoWriterWhenItsBridgeIsThenStarved` fails without that. The same method, at a load of 60 to 110:

| build | writers ended of 144: four cores | three cores |
| --- | --- | --- |
| Before | 8 | 14 |
| Patience for the first four leases in which six machines are late, side by side with that | 0 | 4 |
| Patience while four are silent, ten minutes later: **kept** | 0 | 5 |

Plain overload also makes machines late, which is why the second was not kept. A third form took a keeper's own overload for a bridge. At a load of 150 it lost 6 of 120 on four cores and 9 on three, and was not kept.

So this is **still open**. Rounds that fail have made 8,000 to 50,000 dials, against about 4,000. A lead that was not followed: a node with grace never becomes wary, and so passes no tip on.

One host's relay used to count as a bridge, so four machines that really died then cost four more leases. Now four machines must have used or recommended a relay (`Cuts.OneHostsRelayDoesNotMakeASplit*`).
The real split was not measured again. `Cuts.ASlowBridgeIsNotFloodedEither` is the simulated flood, and is expected to fail.

## With shared packets

The simulated bridge never recovered. Each batch for a relay, and each on a detour, took a packet of its own, however long the bridge's queue was. Among more than 64 hosts they now share packets as those for a courier do,
at a pace that follows the hop's round trip. And late answers from four machines now count as a sign of overload, since the bridge reports its own too late for `link/split`.

| 3,000 packets a second | longest queue | writers fenced |
| --- | --- | --- |
| Before | 10 to 12 s after 12 s, and growing | 28 of 96 |
| Shared packets | 0.4 s | 30 of 96 |
| Also the late answers: **kept**. These runs lasted 4 s | 0.5 s | 8 of 288 |

`Cuts.ASlowBridgeIsNotFloodedEither` checks the queue and the writers. Leases still lapse while the bridge is being found, so it stays a known issue.
A relayed batch may wait a third of a round trip for its packet, and longer behind a queue.

With 132 real nodes on three cores, in three rounds each, 3 of 72 writers ended before and none after. That is too few to establish a difference.
