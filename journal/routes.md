# One rule for routes, and the late answers

Status: current.

**The problem.** With 80 real nodes in two halves that only one could both reach, a dozen hosts waited from 9 to 20 s, until the healing. No shard was reset and
no node was short of processor time. The first guess was that the bridge's own requests had no share, but it waited only 1.5 s. The starved hosts never tried it:
a relay had to have answered directly of late, and with couriers that is one row and one column. Four of the seven late seeds of [simulator.md](simulator.md) were
such searches too. The code was one class with 50 fields a link, in which each of these cases had its own flag.

## Options

| option | verdict |
| --- | --- |
| One more case: dial any relay when late | Not built. Five flags already decided whether couriers or the direct route were trusted, and two seeds were lost between them |
| Each node publishes whom it reaches, and all compute paths | Not built: N² bytes a node, and stale just when needed |
| **Four ways a peer, each with its own echoes; the cheapest that works; a race while none does** | **Chosen** |

Couriers and relays became one mechanism. What had been special cases for choosing (roomy, strained, in step, busy, the two allowances) are now the prices of a packet
and a dial, with the same thresholds as in [couriers.md](couriers.md). The search still has rations of its own. Leases read one number from all this, the slack.

| longest wait | before | after |
| --- | --- | --- |
| Two halves of 80 real nodes, any host | 20.2 s, the length of the cut | 0.85 to 1.07 s in three runs; 2.3 to 2.7 s for a lock, with its time in line |
| `fdsm-census --hosts 400`, a host dies | 1.06 s | 1.06 s |
| `--hosts 200 --hosts-a-machine 20 --roamers 2`, a machine dies; its keepers are replaced | 2.32 s; 1.50 s | 2.40 s; 0.84 s |
| 240 real nodes on 24 machines, one machine's killed; one run, as seen on three machines | 1.58 to 1.75 s | 1.69 to 1.82 s |

In that last run the clients made 8 to 17% fewer faults than with 692ce8b. Much else had changed, and the cause was not sought.

## The seven seeds

They replay at 692ce8b. Any change in the protocol changes what a seed does, so the causes have stories of their own.

| seed | cause | now |
| --- | --- | --- |
| 3140181, 3881501 | A writer with unsaved stores had one way to its keepers, and had not settled on it after 1.7 s. In the second a courier had worked, and it went back to the direct route. The keeper that heard it went on renewing it | A way is left only for one whose echo has come, and casual messages that took a dead way go again at once |
| 3260841, 3460279 | A reset put the new steward behind a cut from the requester, and each direction's relay was then sought in turn | A search makes the other end race too |
| 3904361 | A steward that had been deposed as unreachable outbid its successor after one tick, and the shard needed a third reset | See below |
| 3478991 | With `routing = "reversal"` no hint was learnt, so the message that hurries a subscription went to nobody | That routing is gone |
| 3091411 | No timer was waited for. A rank stood at a barrier while some 50 hosts took their turns at one page, with a save of 3 ms each | The check is unchanged. With lending those saves are gone |

**Resets could follow each other for ever.** Two stewards that cannot hear each other each tried again a tick after a refusal. With syncs of 100 ms neither finished, in 7
of 10 runs of a story. A keeper that refuses now says whether it has lately heard the rival, and the loser then waits a third of a lease. So does one that sees the rival's record first.

## A wrong MTU

With one host's packets over 1,000 bytes dropped, the others waited 4 s if only its own were, and until the healing otherwise. Its small packets kept its leases alive.

| option | verdict |
| --- | --- |
| Stop renewing a host whose messages do not arrive | Not built. It fences a host that can work, and takes a lease after it is noticed |
| The kernel's `tcp_mtu_probing` | Needs root |
| Dial again with small segments whenever a stream is stuck | Not built: every healed partition would leave slow connections behind |
| **Ask the deputy in three sizes, and write records that the kernel does not join** | **Chosen.** The longest wait of any host was 0.15 to 0.85 s in six runs |

## A thaw

Freezing one node for 4 s and killing another a second later cost 3.6 to 3.7 s in three runs of five. The thawed node took its standstill for load. It now asks the kernel
how long it has wanted a processor. Other delays count only if they are short and repeat. Ignoring every first delay was simpler, but two freezes would have defeated it.

## Packets of a subcycle

48 ranks on 12 machines of 4 cores, with pages lent, neighbour waits and no checkpoints. Packets are those that left rank 0's machine, for each of its ranks.

| | median step, s | packets a subcycle | context switches |
| --- | --- | --- | --- |
| The TCP twin | 0.44 to 0.54 | 3.1 | 25 |
| fdsm | 0.78, 0.80 | 6.0 | 54 |
| With a lease of 10 s, and so next to no heartbeats | 0.71, 0.65 | 4.5 | 46 |

A heartbeat and its answer each draw an acknowledgement from TCP. In d0cef6a they were answered at once and sent less often. That **lost**: on a later build the median step was
0.61, 0.54, 0.78, 0.81 and 0.92 s with it, and 0.56, 0.50, 0.56, 0.65 and 0.86 s without, in turns, with 5.4 and 5.5 packets. Most pairs need each other's heartbeats, so probably few
got the longer pause. It was taken back, and the excess remains.

The window for bulk has not paid on these machines either. With overlapped checkpoints the median step was 1.28, 1.41 and 1.39 s with it, and 1.10, 1.20, 1.52 and 1.36 s with no
limit but the saver's. Its prompt answers cost two packets a subcycle. Sizes between the two were not tried.

Set aside: Cubic in place of BBR was no faster, and turning compression off was slower, in one or two runs. Sharing heartbeats between the nodes of two machines
would save up to three quarters of what is left, and was not built.

## What was lost since 870cbbc

Over TCP on one busy machine, Zipf calls at 692ce8b ran at 0.80 and 0.89 of 870cbbc's rate, saturated writes at 0.95 and 0.89, and lone writes the same. 870cbbc was built
without Intel's cipher library, which had given it a tenth more ([tls-records.md](tls-records.md)). In profiles a call cost 11% more, of which OpenSSL's records and their allocations
were about 8. So the records and that library account for most of the third, and nothing cheap gets it back while OpenSSL 3.0 makes the records.

Tidewater's quarter did not show at 96 nodes on 12 machines: 67,000 and 75,000 faults a second for that build of 870cbbc, 77,000 and 83,000 for 692ce8b, and 78,000 and 74,000 with these
routes. TLS took 13% of the nodes' time there, and the machines were 30 to 45% idle.

## Wrong guesses

- That a quiet peer answers at its next tick. One with 400 peers answers in its next round, so at first 1,200 searches began for nothing. It now says that it keeps rounds.
- That a batch through a relay shows a broken route. In a race it shows nothing, and counting it made hundreds of healthy nodes wary of all their routes.
- That searching sooner is free. A deaf owner's searches renewed its lease for another tenth, so a search that echoes nothing new now renews nothing.
