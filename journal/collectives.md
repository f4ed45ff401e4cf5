# Meetings, sums and the barrier's shape

## What a meeting carries

A barrier only counted arrivals, so a checkpoint passed against another rank's plain barrier. Each arrival now carries its
call's kind and arguments. Merging keeps the lowest rank and the lowest that differs from it, so every rank learns the same
two names. The values of a reduction ride in the same messages.

| way to a repeatable sum | cost | |
| --- | --- | --- |
| Add in the order of the nodes' tree | None | Other bits after a restart that places ranks otherwise |
| An exact accumulator | Hundreds of bytes an element | Not built. It would also not depend on the number of ranks |
| One binary tree over the ranks; a node adds siblings that it has, and passes on the rest | Neighbouring ranks on neighbouring nodes leave about 2 log n partial sums in a message; scattered ranks up to n | Chosen. Pieces shrink above 64 ranks, so that no message passes 8 MB |

## The shape

Medians in µs of a sum of one double, 16 ranks on 16 cores of a busy machine, two runs each:

| shape | TCP | rings |
| --- | --- | --- |
| A star | 244, 274 | 45, 59 |
| **A tree of four** | 122, 133 | 35, 43 |
| Groups of four, whose heads tell each other | 137, 145 | 34, 41 |
| Two rounds of exchange among four | 133, 141 | 54, 75 |
| Four rounds in pairs | 110, 110 | 47, 57 |

Medians in ms of a barrier of 400 nodes on 100 virtual machines of 4 cores, whose least round trip was 3 ms:

| shape | hops between machines | runs |
| --- | --- | --- |
| **Groups of nine or ten, whose heads tell each other** | 3 | 17.6, 16.4 |
| Two rounds among ten (129cc94) | 2 | 15.1, 17.0 |
| Three rounds among five | 3 | 18.6 |
| Groups of four, then two rounds among five | 4 | 18.6 |
| A tree of ten with a root | 4 | 18.6 |
| 692ce8b, which has the first shape | 3 | 15.6, 18.1 |

*Wrong guess:* that a hop fewer would save a third. Two hops, three and four cost about the same, five to six round trips, and
the 99th percentile was 45 to 60 ms. So the time is not in the hops. The likely cause is that each barrier waits for the worst
delay among 100 tunnelled machines, but that was not measured. The rounds send six times the packets for no gain, and were dropped.

## Figures

Barriers and sums taking turns in one job, 16 ranks, three runs, medians in µs:

| | barrier | sum | ratio | 692ce8b's barrier |
| --- | --- | --- | --- | --- |
| Rings | 36, 40, 36 | 37, 47, 39 | 1.02 to 1.16 | 26 to 34 |
| TCP | 112, 117, 118 | 120, 124, 130 | 1.06 to 1.10 | 195 to 207 |
| Open MPI over TCP | | 66 to 68 | | |

Over rings the barrier is about a fifth slower than 692ce8b's. It was not traced to one change. MPI's ranks use their sockets
themselves, without encryption; here each call also passes to a node and back.

A sum of 1 MB took 3.7 ms over rings, against MPI's 1.6 over TCP. Every node sends whole pieces, where MPI scatters the work.

Over TCP a sum of 16 KB took 0.3 ms in some runs and 4 or 8 ms in others. *Wrong guess:* that BBR was pacing it; Reno did the
same. Those are whole time slices, so a node that yields while it polls probably loses its core to the machine's other work.

The ocean does not use `fdsm_allreduce`. Its only global sum is made from the sums for each latitude, which are the boundary
pages that ranks must write in turn, so there is nothing left for a reduction to carry.
