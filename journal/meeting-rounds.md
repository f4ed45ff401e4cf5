# Meetings in rounds, whose shape is found by trial

Status: current.

## The problem

A tree takes each meeting up and then down: four hops for 16 nodes, five for 400. A sum over TCP took 2.2 times MPI's time on 8 ranks, and the ocean makes 120 barriers a step.
A bare probe, with a node that does nothing else, sums in 7.3 µs over rings and 36 over sealed TCP on 8 ranks. With a one-way delay of 100 µs, its ocean made 1.01, 0.83 and 0.67 of
a neighbour exchange's rate with barriers of one, two and three rounds. So the best shape depends on the wire.

## Options

| option | verdict |
| --- | --- |
| Dissemination | Counts some ranks twice unless the count is a power of the radix, so it cannot sum |
| Recursive doubling, with the odd nodes folded in | Two more hops for most counts |
| **Parts of nearly equal size, in which each node hears from one of every other part** | Chosen. Any count takes the stated rounds, and each rank is heard once |
| A radix from the measured round trip | Not built. A crowded machine also has long round trips, and 400 nodes would then send 15,200 packets in place of 800 |
| The shape with the shortest wait | Not built. In rounds the last node to come hardly waits, whatever the others pay |
| **The shape with the shortest time between meetings** | Chosen. Rank 0's node times laps of eight in random pairs, and a challenger needs a lead of five. Trials come ever more rarely |

The first meetings, those more than 50 ms apart, those of more than 64 nodes on one machine, and the nodes' own lanes keep the tree, which needs the fewest connections.
A new partner may never have been heard from before it restarts. So a node that is asked about meetings which it does not remember ends the attempt itself.

## Gains, with no other change but Reno

Medians in µs of a sum of one double, on a machine whose other cores were busy. Single runs, in turns.

| | the tree | by trial | MPI |
| --- | --- | --- | --- |
| 8 ranks, rings | 32.5 | 27.4 | 1.9 |
| 8 ranks, TCP | 93 | 75 | 42 |
| 16 ranks, rings | 35 | 32 | 2.5 |
| 16 ranks, TCP, two sittings | 85; 103 | 85; 85 and 93 | 62 |

On an idle machine, runs of 0.4 s over TCP took 203 to 227 by trial and 203 to 215 with the tree, against MPI's 70 to 78. That difference between the machines is **not explained**.
The ocean on 16 ranks there, with the first version of plans, in ms a step, three runs:

| | by trial | tree | one round | two | four |
| --- | --- | --- | --- | --- | --- |
| Rings | 61, 64, 63 | 66, 67, 66 | 68, 68, 68 | 64, 64, 63 | |
| TCP | 100, 94, 96 | 92, 98, 97 | | 95, 100, 96 | 102, 92, 95 |

So rounds gain 4% over rings, and nothing over loopback TCP. Over a long wire they have run only in the simulator, where the trials settle on one round.

## What is missed

1.2 times MPI's time over TCP is **missed**. A traced sum of 8 took 67 µs: 27 in three sends, 13 in three receives, 9 to wake the rank and hear from it again, 6 in the engine, and the rest waiting.
MPI pays only the first two, without encryption. Closing the gap needs ranks that use the sockets themselves.

| tried on the idle machine | result | kept |
| --- | --- | --- |
| A polling node yields only every 20 µs | Ocean 62, 63, 64; sum over TCP 211, 199, 191 | No: within the noise |
| Prefetching the lines of rings and bells | Ocean 69, 65, 65 | No |
| A waiting rank yields, and does not sleep | Ocean 72, 66, 68. On 5 nodes 213, 198, 187 against 143, 149, 149 | No |
| Nodes that share 16 ranks poll, however full the cores | On 5 nodes 133, 146, 116 | No: it takes cores from whatever else runs |

Commit e4967b6 has all four, and the tracer.

Records sealed outside OpenSSL's TLS were not tried again ([tls-records.md](tls-records.md)). All of OpenSSL had 4% of a profile of sums.

## BBR

In a network namespace of its own, one run of the ocean in six under BBR had steps of up to 494 ms, and a mean of 182 against a median of 71. Under Reno the longest step of six runs was 160 ms, and the medians were alike.
The probe saw one halo in forty stall for 0.1 s under BBR, and none of 220 under Reno. So connections leave BBR for Reno, which any user may choose. A site's other choice, such as Cubic or DCTCP, stays.
