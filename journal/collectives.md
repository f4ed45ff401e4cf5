# Meetings, sums and the barrier's shape

Status: current, but for the shape: see [meeting-rounds.md](meeting-rounds.md).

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

## The barrier over rings, again

The barrier of 16 had gone from 33 µs to 52 in one sitting, and from 32 to 41 in another. Medians in µs of alternating runs of 0.8 s, on 16 cores of a machine whose other cores were busy:

| | runs |
| --- | --- |
| 692ce8b | 31.5, 28.9, 32.5, 29.4, 26.4 |
| Before | 38.4, 43.5, 39.4, 39.4, 41.5 |
| **Return addresses are looked up where they were last time, not unwound** (74b46b6) | 35.3, 40.5, 34.3, 35.3, 42.5 |
| With that, a star | 45.6, 37.4, 33.3, 32.0, 42.5 |
| Heads of four that tell each other | 35.3, 39.4, 32.5, 37.4, 39.4 |
| Heads of eight; of three | 33 to 39; 33 to 40 |

So the shape makes no difference, and stays. In later sittings the barrier took 32.0 against 692ce8b's 31.5 (seven runs each), and 35.3 against 33.3 (five). The root's profile is led by cache
misses on rings and bells. Prefetching a ring's first lines gained nothing, and slowed a lone write from 15 to 19 µs. Skipping the poll's system calls when the bell has rung gave 31.0 against 33.3,
within the noise, and would let rings hold up faults. Neither was kept.

`fdsm bench allreduce` now times barriers in the same run. A sum cost 1.07 to 1.19 barriers over rings, in seven runs, and 1.03 to 1.09 over TCP. Half of MPI's 68 µs over TCP is **missed** about
fourfold: the tree has four encrypted hops of some 25 µs each, and MPI's own sum already takes as long as three of them.

The barrier of 400 is **still slower than 692ce8b's**: 10.6, 11.1 and 10.1 ms against 9.3, 9.0 and 8.5 on a very busy machine. No function leads its profile. A node's own code takes 1.7 times as long
for each barrier, set-up included, and the largest rises are in what 400 nodes do on their timers: reviews of routes, greetings to deputies, and the search for lost packets, which one machine now skips (ea1ad0c).
