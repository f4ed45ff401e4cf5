# Fewer packets and bytes between machines

Status: current.

## The problem

At full size a step takes as long as the most starved machine needs for its share, and that share [follows its packets and wake-ups](where-the-time-goes.md).
On a wire with a delay, nine hosts of four ranks sent 2.5 times the twin's packets and 1.7 times its bytes, and with barriers took 1.9 times its trips.

Sorting the packets by port showed that the ranks' own lanes already sent only as many as the twin: 23,400 of 56,000, against 22,000. The rest were the nodes'.
So going below the twin needs packets that ranks share. The excess of bytes was the ice's strip, which each neighbour got whole.

## Sharing packets

The difficulty is the receiving end. A socket belongs to one process, and a rank that has left its wait reads nothing for the others.

| option | verdict |
| --- | --- |
| One rank of each machine carries for the rest | Not built. It must stay at its beat until all have theirs. If it computes, or waits for a lock that another holds, their strips lie unread until their imports end |
| For each pair of machines, two ranks that are neighbours anyway | Not built. The same fault, and an election |
| Sockets that a machine's ranks share, with their ciphers and buffers under a lock | Not built. It saves two hand-overs, but a rank that is preempted with the lock stops all, and every packet wakes every rank |
| Datagrams to one shared socket | Not built. A lost one needs its sender, which has gone back to computing |
| The node | Not built. A steady exchange is to leave the nodes alone, and a machine may have several |
| **A thread in one rank, with rings and sockets of its own** | Chosen. It is never away, and reuses the rings, the sealed connections and their redialling. It costs two hand-overs, so it serves only round trips of 400 µs or more. That limit is an estimate |

Large records keep to the ranks' own connections, where they fill packets anyway and all cores encrypt. So pouches are numbered. If a large strip overtook a `done`, the next store would end an import.

A porter that waits for a rank can hold up what that rank needs, as in a wavefront. So it waits one and a half round trips at most, and a rank must be on time for 16 beats to make up for one miss.
By that rule the worst loss is 3 trips in 17 beats. No such program was timed.

Four hosts of four ranks, with waits and a one-way delay of 1 ms, on 16 cores. Single runs of 16 steps. Processor time is from a profile of two seconds of another run.

| | ms a step | packets | ranks' and porters' processor time, s |
| --- | --- | --- | --- |
| The twin | 234 | 8,692 | 5.8 |
| Changes, on the ranks' own connections | 235 | 9,437 | 8.2 |
| That, with no polling | | | 6.1 |
| Changes and trunks | 241 | 4,467 | |
| **Changes, trunks and no polling** | 240 | 3,963 | 5.5 |

So trunks halve the packets and cost 2% of the step, on a wire whose packets are nearly free. **Whether they shorten a step between real machines has not been measured.** `--tune shortest_trunk=1s` takes them out.

A rank used to poll for 200 µs in each of a round's waits, where the twin does so once a round. Now it sleeps after 10 µs if the kernel has never seen a round trip under 1 ms.
A rank that waits for another rank of its own node still looks every 200 µs, since nothing wakes it.

## Sending only what has changed

The ice's strip of one page now takes 368 bytes on average, which is about the twin's edge, since most of it is open water. On nine hosts of one rank that took a step from 20.8 MB to 17.5, with the twin at 12.6.
A strip in which every word changes grows by 1.6%. This replaces the trimming of zeros at a strip's end, and numbers of seven bits replace three heads of 48 bytes.

**The floor of 1.3 times the twin's bytes is missed.** What is left is the water's halos, of which the imports hold 13.5 MB a step where the twin sends about 10.3. They seem to run past what is read.

## The barrier

Trials alone find one round too late, and go on paying for challengers that must lose. The node's round trip cannot choose, since a crowded machine lengthens it. The least round trip that the kernel has seen on a lane is free of that.
From 400 µs on, a shape is given the time of its rounds, each half a round trip and 40 µs a partner. Those within a third of the best get trials. The 40 µs are an estimate.
A first version also allowed two rounds of 32, which gave a rank among 1,000 hosts more than 64 connections.

## Counts

Nine hosts, with a one-way delay of 10 ms. Single runs; steps 9 to 11. *After* includes that every wait is now planned.

| a step | the twin | waits, before | after | barriers, before | after |
| --- | --- | --- | --- | --- | --- |
| One rank a host: trips | 135 | 287 | 147 | 189 | 161 |
| Packets | 6,100 | 9,300 | 7,300 | 12,400 | 11,900 |
| MB | 12.2 | 23 | 16.4 | 24 | 16.9 |
| Four ranks a host: trips | 172 | 347 | 199 | 309 | 223 |
| Packets | 21,600 | 54,600 | 29,000 | 58,500 | 37,100 |
| Of those, the lanes' | | 23,400 | 12,600 | | 17,800 |
| MB | 42 | 79 | 69 | 88 | 70 |

The floors for trips are met, and that for packets with one rank a host. With four, the 36 nodes still send 16,500 packets in a step of two seconds. The bytes of so few steps vary: the twin has also shown 49.

Before trunks, on cores that 40 other processes wanted too, nine hosts of four took 841 and 1,344 trips, and on idle ones 371 with waits. That collapse was not traced. On such cores neither the old version nor the new finished 11 steps in 110 s.

## Checks

`client_trunks` draws records, holds and resets against a queue for each lane. It caught each of four bugs that were put in by hand: a change applied to any base, a pouch that overtakes, a lost base that is ignored, and a new import that gets an old one's change.
Pouches and trunks move no rights, and are in no model and not in the simulator, whose lanes lose and delay records.

## What went wrong

The first porter looked its ranks up by the names of their rings, and senders named them by their addresses. It dropped every pouch, and the count test hung.
The first test on real processes found no use of trunks. Its strips were large, and a ring of three machines has one lane between any two.
