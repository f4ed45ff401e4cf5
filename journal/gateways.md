# One connection between two machines

Status: current.

## The problem

With four nodes a machine, tidewater's scattered reads leave each of a node's hundreds of connections so idle that every batch and every acknowledgement takes a packet. On small virtual machines packets run out first.

## Options

`bench/census`, four nodes an address, on 8 cores of a busy machine. Sends are between machines, for a rank and step. Segments are of the whole run, so compare them for the rate beside them.

| | nodes | sends | segments | faults a second | µs a fault |
| --- | --- | --- | --- | --- | --- |
| Direct, two runs | 32 | 653; 651 | 654,000; 634,000 | 129,000; 101,000 | 42; 41 |
| A trial in the transport, for every batch, that nothing judged | 32 | 303; 309 | 327,000; 323,000 | 157,000; 153,000 | 45; 38 |
| Direct, two runs | 128 | 756; 763 | 4,229,000; 4,239,000 | 141,000; 142,000 | 52; 50 |
| **A way of its own, one run** | 128 | 577 | 2,676,000 | 125,000 | 57 |

The trial hid a stopped gateway behind the direct way, so that a machine's other nodes would have been cut off with it. As a way, it has its own echoes. It takes no part in searches, and is used only while
heartbeats go in rounds, so leases never depend on it. Peers of a node's row and column stay direct, since their connections carry those rounds anyway.

That is 28% fewer segments for a fault, and 13% more processor time. On the slowest machines of [real-machines.md](runs/real-machines.md) that should gain a tenth, by estimate; **it has not run there**.
Where processors are the limit it loses, so machines of one or two nodes do without, and `--tune gateways=false` turns it off.

*Wrong guess:* that ranks in step should be spared the two turns. Four quick barriers at tidewater's start counted as that for two leases, and no gateway was used. Such ranks now have [lanes](rank-sockets.md).

## Not built: heartbeats as arrays

A node that has read all over now lets idle leases rest, so arrays would gain only while it is busy. That has not been profiled above 64 nodes.
