# The starting point

Status: current.

Figures marked *(given)* come from the founders' notes. The rest were measured here.

## Li and Hudak's managers

Their paper, *Memory Coherence in Shared Virtual Memory Systems*, compares centralised and distributed ways to find a
page's owner. Only its opening was at hand, so this summary rests on that and on general knowledge of it.

| algorithm | finding the owner | why not as it stands |
| --- | --- | --- |
| Centralised | Ask the one manager | One host sees all 2 million faults a second |
| Fixed distributed | Ask the manager that the page's number picks | Always an extra hop, and a hot page loads its manager |
| Broadcast | Ask everyone | 400 packets a fault |
| Dynamic distributed | Follow probable owners, and shorten the chain on the way | The one we build on |

The dynamic manager assumes that nothing fails, and its bound on hops is amortised. It needs four more things here:

1. **Copies.** The owner has the only current bytes, so one crash loses a page. Five keepers a shard store versions.
2. **Fencing.** A paused owner cannot be told from a dead one. Leases and generations take its rights away.
3. **A bound for each request.** Writers in strict turns make one request in each round walk all N - 1 hints. A request
   here visits the steward after two hops; see [forwarding.md](forwarding.md).
4. **Fewer round trips.** One page a fault gives 450 faults a second between small machines *(given)*, and the ocean job
   needs 5,000. See [halo-exchange.md](halo-exchange.md).

## Central-DSM's real bottleneck *(all given)*

Everything does pass through one master, but that is the second bottleneck. The first is Nagle's algorithm meeting
delayed ACKs: 88 ms a miss, and 535 operations a second. With that patched the master's thread saturates at 40,000 a
second, and handoff (8,720 a second) and fan-out (6.6 ms for 350) stay serial. We compare only with the patched figures,
and read none of its code.

## Designs set aside

| design | why not |
| --- | --- |
| A cluster-wide membership view *(given)* | Pages with healthy hosts would block when the view loses its quorum |
| Three keepers with majorities of two *(given)* | Cannot write three copies with one down |
| Restarting only the dead rank *(given)* | It meets its own half-done step |
| Recovering page by page, with the next owner named in each save | It would spare live tenants a reset. But a dead owner takes copy sets with it, so its readers need a recall anyway, and keepers' rejoining needs resets too. One mechanism was worth more. Not built |
| One shard for each keeper group | Fewer leases, but every crash would reset the whole block. Not built |
| Diffs in saves | A packet costs more than its bytes, and a halo page changes throughout. A 128-bit hash skips the save of a page that was writable but not changed, with no twin page. Not built |
| FlatBuffers | The core's messages are plain structs, and reflection encodes them with no second schema; see [transport.md](transport.md) |

The keepers' store is a log and not LMDB; see [storage.md](storage.md).
