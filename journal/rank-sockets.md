# Ranks meet and pass strips on sockets of their own

Status: current.

## The problem

Real hosts use TCP. There, on 16 ranks, a sum took 1.6 to 2.7 times MPI's time, the tiled stencil 2.3 times, and the ocean made 0.46 of MPI's rate. Each message passed two nodes' turns,
and each meeting two switches between rank and node. A bare probe on 8 ranks sums in 36 µs through nodes that do nothing else, in 30 between the ranks themselves, and MPI in 39.

A send over loopback costs 6 to 8 µs and a receive 2.5, so the roofline of a sum of 16 is four rounds of about 10 µs. A subcycle of the ocean has six strips and two more rounds: about 75 µs, beside 23 for page tables.

## Options

| option | verdict |
| --- | --- |
| A leaner node | Not built. It would reach MPI only with an engine that costs nothing, and a profile had no function of the node over 1% |
| A rank that stalls just calls its node, as on the [board](board.md) | Wrong. Others may have passed, and no word in shared memory can say so. It is a planted bug now |
| Nodes carry a lane's lost notes | A rank that has timed out or exited would no longer pass on others' tallies |
| A stalled rank asks every node | A million messages at 1,000 hosts, for each rank that is 20 ms late |
| **Each rank leaves its call on a desk, and the nodes hold a roll call** | Chosen. Two ordinary meetings of the tree decide it, whatever has become of the ranks. Timeouts, exits and differing calls keep their one home |
| TLS between ranks | The library would link OpenSSL, and each lane need a handshake. Secrets that the nodes pass on need none, and only the cipher is loaded, by the ranks that use it |
| Dialling a broken lane again | Built later. Each connection has a rising number, which goes into its keys, so no nonce repeats. Nothing is sent twice: a lost record leaves a page shut, and the nodes make up for it as for a silent lane |

A ticket that is not used costs each rank a packet to every partner. So rank 0 gives one only where the next call was quiet last time, and backs off for each site.

## Gains

16 ranks over TCP, each beside MPI. Single runs, on a machine whose other cores were compiling. **There is no figure from an idle machine yet.**

| | through the nodes | MPI | on lanes, with the first version of the ranks' executor | MPI |
| --- | --- | --- | --- | --- |
| A sum, median µs | 95 | 59 | 46 | 48 |
| The stencil of 1000 x 1000, s | 0.66 | 0.22 | 0.36 | 0.19 |
| The ocean, 60 steps, steps an hour | 20,100 | 39,200 | 43,200 | 112,800 |

So the sum has reached MPI. The stencil is still over 1.5 times its time, and the ocean has not been shown to gain on one address.
With compilers on the ranks' own cores, three runs of the sum had medians of 1,100 to 1,260 µs, against MPI's 59, and 99th percentiles of 6 ms against its 8. The likely cause is that these ranks sleep, where MPI's poll.
Under that load one run of the ocean took 287 ms a step on lanes, and the next 96 through the nodes. **That loss is open.** A node asks for short slices, and so interrupts a compiler when it wakes; a rank does not.

One subcycle of the ocean, 8 ranks, in µs. Single runs on a busy machine.

| | through the nodes | on lanes |
| --- | --- | --- |
| One address, TCP | 171 | 123 to 146 |
| Four addresses, so that nodes are not bound and sleep | 916 | 166 |
| The same, behind a firewall that drops all but the nodes' ports | | 948 |

In a trace, a rank mapped a strip before it sent the round that had come with it, and sent its first round last. Both are now first. Those two changes, and leaving out the zeros that pad a strip, were not timed by themselves.

## Yielding

A waiting rank yielded between looks. Where something else computed on its core, each yield gave that a whole slice. Seconds for 20 steps on 8 ranks, beside compilers and a busy loop, in single runs:

| after a yield of over 1 ms | TCP | rings |
| --- | --- | --- |
| It goes on yielding | 7.6 | 6.9 |
| It sleeps at once | 5.1 | 3.7 |
| **It polls for 50 µs, and sleeps** | **4.7** | **2.3** |
| It polls for up to 1 ms | 5.2 | 3.4 |
| Through the nodes | 8.0 | 8.5 |

## The nodes' own rounds

On one machine they sent 26 to 37% more batches than the tree, for no gain. The tree is now the first shape there, and rounds must win a trial. Batches were not counted again.

## Checks

Of 600 seeds with a job, 280 passed meetings on lanes, 282 held a roll call, and 257 took a result from one. Ten planted bugs are in `tests/protocol/mutants/bugs/lane_meetings.toml`.
The sockets have run only over loopback, on up to eight addresses.
