# Couriers

Status: current.

**The problem.** A program that reads all over the block makes every node a peer of every other. With 1,000 nodes on 100 machines that is
half a million connections, each costing eight packets to make, and then lone packets of one request each. The machines' packets ran out
within seconds of the start, and a rank was lost with no failure ([overload.md](overload.md)).

The choice among routes has since become one rule of prices: see [routes.md](routes.md).

## Options

| option | verdict |
| --- | --- |
| Ration the dials, and let messages wait for theirs | Not built: at 20 dials a second a first read could wait most of a minute |
| One connection between two machines, shared by their nodes | Not built. It would help ten nodes on a machine, and not at all the usual one |
| UDP for small messages | Not built: it saves the handshake and the acknowledgement but no lone packet, and needs its own encryption and congestion control |
| **Send small batches along the rows and columns that heartbeats already take** | **Chosen.** A node needs 2√N connections, and what goes the same way shares a packet. Each such byte travels twice |

A pair gets a connection of its own for a large batch, for steady traffic, or when couriers fail it, at a rationed rate. Ranks that meet at
quick barriers never use couriers, because there every hop is on the critical path.

In the simulator, `fdsm-census --hosts 400 --hosts-a-machine 10 --roamers 2`, for one node:

| | before | with the first couriers |
| --- | --- | --- |
| Connections | 399 | 102 |
| Packets a second at the start; in the steady phase | 2,697; 2,517 | 1,269; 2,120 |
| Loads a second in the steady phase | 224 | 125 |
| Longest queue at a machine, after another has died | 1.26 s | 0.50 s |

## How long to hold a packet

The third row was a warning. The first version kept three round trips between two packets to one neighbour, to fill them. But a program's threads each
wait for their page, so a hold lowers their rate unless it shortens a queue by more. These are tidewater clients with 16 threads, on machines of 4 cores.
The setting changed every three or four seconds within one run, in turns; all pairs were connected.

| 240 nodes on 24 machines | faults a second | packets a second a machine |
| --- | --- | --- |
| Three round trips | 224,000 | 34,000 |
| One | 262,000 | 42,000 |
| 0.3 | 277,000 | 43,000 |
| No couriers | 278,000 | 45,000 |

**Chosen:** a third of a round trip, plus three times what the round trip has beyond a 75th of a lease (a 20th on a roomy machine, below).

*Wrong guess:* that fewer and larger packets are faster whenever the machines are busy. In a run where three round trips gave about 215,000 and no couriers 268,000, each of
these saved packets and none gained: eight round trips (166,000), holding direct batches too (191,000 to 198,000), sending pages by courier (199,000), a node that takes
a turn only every 1 or 3 ms (206,000 and 210,000). Asking the kernel to delay its acknowledgements changed nothing.

## When to do without them

Even so, a job with barriers lost a third of its rate at 400 ranks: half the processors were idle, and each step waited for reads that took two hops each way.
But dialling freely was the worse choice at 1,000. Both are on 100 machines of 4 cores, in single runs on builds a few commits apart. One build's runs differed by 20%.

| faults a second | 400 ranks of a job, 7 s | 1,000 clients |
| --- | --- | --- |
| Dial only for large or steady traffic | 564,000 | 480,000 and 450,000; longest wait 2.8 s |
| Dial for any message at the rationed rate, and use couriers until then or above 100 ms of round trip | 744,000, 744,000 and 809,000 | 240,000; longest wait 8.4 s |
| The same, with no such limit on the round trip | 938,000 | |
| No couriers for messages | 676,000 to 839,000 | |
| 870cbbc, before couriers | 888,000 to 1,059,000 | |

**Chosen:** a machine is *roomy* if its nodes times the cluster's are at most 4,096. There a node dials for any message, and takes a courier only until its turn to dial comes, or while
either end is overloaded. Elsewhere the first row holds. The limit lies between sizes that were measured, 2,400 and 10,000, and was not searched for.

What remains of the gap to 870cbbc was not traced in full. It is not the rings within a machine: without them the rate was 662,000. A profile showed OpenSSL's records taking 3.3% of a
machine, where the cipher that they replaced took 0.7%.

## Broken links

With 35% of one host's links cut, `fdsm-sim` found requests that missed the 2 s bound, in 8 of 6,000 seeds with couriers forced on, and 3 of 200 with 100 hosts.

| cause | now |
| --- | --- |
| A courier whose onward link was broken dropped what it carried, and the sender could not see why | It uses that link's relay |
| Only nodes that had lately answered directly were tried as relays. With couriers those are one row and one column | A peer that can be heard is worth a dial to any relay |
| Couriers were given up after 0.6 s, and then the direct route after another 0.6 s | The direct route and a relay are tried together |

On real machines one machine's packets to two others stalled for 1.5 s, and 23 sessions of healthy nodes were ended. The first relays that a node would try
were in its row, and so on those same machines. For its first lease, the search now keeps to relays on a third machine.

Afterwards 2 of 30,000 such seeds missed it, by 0.2 s at the default lease, and none of 200 with 100 hosts. One of 500 missed it with 50 hosts and no direct dials at all.

*Wrong guess:* that dead couriers held up the recalls after a crash. A courier is avoided once it has missed one heartbeat, which is before any recall begins.
With 240 nodes the recalls took 0.7 s, and ended as the dead writers' leases did.

## Both couriers gone

With 400 clients on 100 machines, three machines dead and ten more cut off for 7 s, 33 healthy clients were fenced. Seven in ten of the sessions that were wrongly ended were
between nodes whose two couriers were both gone. Round trips were long, and a node then avoided dials and lone packets even so. Its Release never arrived, or it could not save.

A node now goes directly, with no ration, when both corners are silent. It does not if most of its neighbours are, since the fault is then likely its own. In the simulator, with 256 hosts, 20 ms
of latency and 13% cut off, live pairs were out of touch for 0.75 s or more 435 and 1,119 times in two seeds before, and 24 and 11 times after.

## A stall that was blamed on them

With 150 writers of one word, the longest wait had grown from 3 or 4 medians to 20 to 110, and the couriers' dials were suspected. Sending those heartbeats directly
changed little. The long waits all came 0.6 s into the run, and a log of slow turns showed every node spending 4 to 6 ms of processor time just then, to move its heap into huge pages.
A heap of under 4 MB now keeps small pages. A node also sizes its table of descriptors at its start, since the kernel makes a process with threads wait each time that table doubles.

In four alternating runs on 16 idle cores, with memory durability, the longest wait was 5.8, 7.0, 22 and 39 medians before, and 4.9 to 6.6 after. Tidewater at 64 nodes made
20,900 to 21,500 faults a CPU-second before and 20,700 to 21,000 after, which is 2% fewer.
