# Overload costs time, and not the job

Status: current.

## The problem

fdsm's own control traffic did not back off, and some of it grew when the cluster was slow. All figures are from one machine, with a loopback address for each host and tc queues for slow links.

| cause | how it showed |
| --- | --- |
| Each queued stream was taken for a wrong MTU, and got three padded datagrams and a dial | A machine that took 2,200 packets a second was offered 3,500 to 4,400. The job restarted in 4 of 4 runs, and stayed stuck |
| Keepers convicted a host after one lease | 4 s of congestion on one link ended the attempt in 16 of 16 runs |
| Every launcher surveyed some 150 shards every 3 s | 81 messages a second and node for ranks that only computed. 400 hosts did not start in 350 s; without surveys they took 25 |
| A stopped guard looked for its deadline every millisecond | 880 wakes a second, and 28% of all processor time at 400 nodes |

## Probes

| option | result |
| --- | --- |
| No surveys, no fresh dials or no TCP timeout | Still buried |
| No searches for routes | Restarts, with a queue of 1,000 |
| No probe of the MTU | Finishes, but a wrong MTU then stalls a link for ever |
| A fixed rate for each machine | Not built: a cut needs many quick races, and a queue none |
| **A budget that follows the machine's measured delay** | Chosen. No restart |

Answers that come late show a queue, and silence shows nothing. So a machine is rationed only while its last answer was late: one race, repeated question, dial or probe in two round trips, divided among this machine's nodes.
The same delay is slack before a peer counts as deaf. The probe of the MTU starts with one small datagram, and goes on only if that is answered promptly while the stream is still stuck.

| a simulated reader's machine takes so many packets a second | 30,000 | 60 | 30 | 15 | 7.5 |
| --- | --- | --- | --- | --- | --- |
| Packets offered in 20 s, with delays taken only from new direct echoes | 660 | 462 | 1,079 | 1,314 | 585 |
| From every newest batch, and with the slack: **kept** | 660 | 462 | 579 | 429 | 335 |

The first form failed because the races' own answers, through relays, brought each echo first. The load is below the prompt one, but not monotonic: at 30 a second one burst of races goes before the first late answer.

## Patience

| option | congestions that ended the attempt | a crash, to the next step |
| --- | --- | --- |
| As it was | 16 of 16 | 3.0 s |
| Only silence for one lease convicts | 8 of 8 | 2.9 s |
| Only silence for four leases convicts | 0 of 8 | 6.8 s |
| **The cost of a restart, from four leases to 60 s, and none on proof of death** | Chosen | As it was, if the port refuses |

No rule can tell a congested host from a dead one within a lease. Waiting as long as the restart would cost loses at most twice the best choice. Patience only lengthens waits, and a proof only
brings them back to the lease, so a firewall that rejects can cost an attempt but never an answer. A host that loses power gives no proof, and costs the whole patience.

- The patience is with a node, not a registration. Evicting it as a reader, or taking its launcher's lock, would end the attempt too.
- An urge holds for a whole keeper, not a shard, because a keeper's session with a tenant covers all their shards anyway. It is sent after 0.3 leases, and at any timeout.
- An outsider's lock may be held by a healthy rank that waits for a silent host in another shard. With 32 hosts it came after 12.4 s. So a program's lock that is a lease late urges every keeper, once a lease.
  Passing the urge on to the holder would cost fewer messages, but ranks that wait for each other's locks could then keep it alive for ever.
- An idle node may first hear of the job from the keepers that a fault asks. So every outsider's fault is followed, with or without a job.
- The first version took the cost as the host last reported it. For a host that is heard but cannot hear, that grew as fast as the wait.

## Surveys and guards

A survey by the leader alone would leave a job silent for ever if the leader were lost along with the shard of its lock. So launcher p of n waits p × n / 16 times as long, which adds a quarter to the leader's surveys at 400 hosts.
Pauses grow from 3 s to 15 s while the finding stands. Ranks that only compute now cost 6 messages a second and node at 48 hosts, and 60 hosts on one core finish a job in 9.5 s.

A futex for the guard would need a wake from the node, and the guard also waits on descriptors. It sleeps for an eighth of the time that it has been stopped: 16 wakes a second.

## What is left

A spare behind a congested link stalls a step for 2.0 to 2.2 s, where it was 8 to 12. It gets no probation, so a recall can still wait a lease for it. [A large split](bugs/protocol/large-split-fences-writers.md) still ends writers outside jobs.
