# Ranks' sockets and gateways on 25 machines

## The question

Three new defaults change what crosses a real network: [direct strips](../direct-strips.md), [ranks' sockets](../rank-sockets.md) and [gateways](../gateways.md).
One machine cannot say whether they help there. Its round trip is a hundredth of theirs and its packets are nearly free, and with other work on the ranks' cores the sockets once made the ocean three times slower.
So: does each gain or lose between machines, and does the ocean keep its digest when a machine really loses its unsynced writes, which storage format 6 and early saves have never met?

100 nodes on 25 machines is the smallest round size well above the 64 at which readers rest.

## Method

25 virtual machines of 4 cores, four nodes each, joined by tunnels that use those cores. f695f62 beside 1822173, with default settings unless said. That is before fixed keeper groups.
All are single runs within 13 minutes, for 21 core-hours. The machines drifted by half, so compare only within a column. Runs of one length gave one digest.

## The ocean

`--tiles 100 --fields 10`, no checkpoints, 10 or 12 steps. Median seconds a step, without the first:

| neighbour waits | first series | second | third |
| --- | --- | --- | --- |
| The TCP twin | 0.40 | 0.30 | |
| 1822173 | 0.63 | | |
| Default | 1.00 | 0.86 | 1.08 |
| `rank_sockets=false` | 0.58 | 0.93 | 0.83 |
| That, and `gateways=false` | | 1.12 | |
| `direct=false` | | 1.01 | |
| Ranks wait 500 ms for a word or meeting and 200 for strips, not 20 and 2 | | | 0.78 |
| That, and they never poll | | | 0.86 |

| barriers | second series | third |
| --- | --- | --- |
| Default | 2.81 | |
| `rank_sockets=false` | 1.58 | 1.41 |
| The longer waits, with polling or without | | 1.74 |

**The ranks' sockets did harm,** up to 1.8 times. Their waits were fixed, and chosen on one machine. Here a subcycle takes 5 to 12 ms, so ranks probably gave up on strips and meetings that were about to come.
Longer waits took most of the loss away. Each wait now grows by 64 of the node's measured round trips, and by 256 ms at most. That rule itself has not run on these machines.

**Even so the sockets gain nothing here,** and a step takes at least 1.5 times the twin's. Ranks compute for 5% of the time, so sparing the node's turns cannot help. Packets were not counted, and are the next thing to look at.

## Tidewater

As a job, 20 MB a rank, `--spread-boundary --step-faults 2500 --seconds 15`, in the order run:

| | faults a second | a CPU-second | p99.9, ms | longest, ms |
| --- | --- | --- | --- | --- |
| Default | 523,000 | 20,000 | 54 | 230 |
| 1822173 | 350,000 | 14,300 | 55 | 146 |
| `rank_sockets=false` | 734,000 | 22,700 | 45 | 200 |
| `gateways=false` | 427,000 | 20,300 | 52 | 345 |
| Default | 660,000 | 21,900 | 50 | 267 |
| 1822173 | 295,000 | 13,800 | 55 | 138 |

So runs of pages and gateways give 1.5 to 2.2 times the rate, at 0.47 messages a fault. Gateways stay on.

## Power losses

The ocean with a checkpoint each step, 40 steps. One machine lost power, then two within a second, and then all 25. Each was started again after about 5 s.
The digest was the twin's. There was one restart for each loss and one for each return, and no other. The job made 1,560 steps an hour, and its median step took 1.54 s.
