# Ranks in step, between machines

The ocean made 803 steps an hour on 400 machines, which were 80% idle, and neighbour waits gained nothing. Each of a step's 120
subcycles waits for the slowest of all ranks, so averages say little, and one slow packet anywhere costs everybody.

## Method

A throwaway build changed its switches at each checkpoint, so that the options took turns within one run, and each node logged its
slowest saves, copies and barriers. Figures are seconds a step: the median, and the range, of the three to six steps that an option
had in one run. Compare only within a row or a table. The machines are virtual, have 4 cores, differ in speed by up to two, and
are joined by tunnels that use those cores. Single steps of one setting differed by 20%, and one in twenty stalled for half a second.

## Where a step went: 96 ranks on 24 machines

| part, with early saves off | seconds |
| --- | --- |
| 120 subcycles of 3.8 ms: three hops, and a sync of about 0.8 ms. The twin's whole step took 0.22 | 0.46 |
| The checkpoint: 11 MB a rank, three times | 0.32 to 0.46 |
| The ocean's halos. The usual rank took 0.09, and all then waited for one that took 0.26 | 0.28 |
| The sums: a page passes from rank to rank, and is saved each time | 0.11 |

## Three faults

- **A window smaller than a segment.** The late rank was the same in every step of a run, and another in the next run. Its last copies
  came from a diagonal neighbour, 200 ms late. `ss` showed that connection's window at 52 KB, and its segments at 60 KB: it mostly
  carries one page at a time, so Linux never widened it, and each burst waited for a probe. A new connection now gets 512 KB
  (`widen_window`). From the halos' barrier to the next took 206 to 286 ms in 16 steps of 17 before, and over 200 ms in 5 of 22 after.
  *Wrong guesses:* one of the protocol's own 250 ms timers; hedged saves; the congestion control.
- **Couriers after a checkpoint.** A checkpoint raises the measured round trip to 20 or 50 ms. Nodes took that for a full network and sent small
  batches by couriers, which hold them for a multiple of it. Single subcycles took 60 ms, falling to 15 over the step as the estimate decayed.
  A node that has had four quick beats with few packets between them now uses its own routes for two leases. Tidewater's beats are neither.
- **The slowest rank had no beats.** It finds every neighbour's word ready, and `fdsm_wait_at_least` answered from the cache, so its node never
  heard of the round and pushed nothing. Everybody then faulted on the very rank that they were waiting for. The first wait for each value now goes to the node.
  It was found by reading the code, and its worth was not measured apart from the rest.

## Options at 96 ranks

| option | with | without | kept |
| --- | --- | --- | --- |
| LZ4 on batches for other machines: 31 MB a rank and step, for 43 | 1.28 (1.16 to 1.81) | 1.45 (1.34 to 2.47) | Yes |
| The same, with neighbour waits | 1.05 (1.02 to 1.14) | 1.14 (1.13 to 1.22) | |
| The barrier gathers by machine, and has no root. Alone it takes 2.6 and 2.9 ms, for 3.5 and 3.9 | 1.24 (1.20 to 1.31) | 1.22 (1.20 to 1.44) | Yes, for larger jobs |
| Every machine tells every other: one hop, and 1.7 to 2.0 ms alone | 1.49 (1.26 to 1.72) | 1.26 (1.22 to 1.49) | No |
| A shard's first writers become its keepers: 23 MB for 31. Separate runs | 1.22 (1.16 to 1.25) | 1.26 (1.22 to 1.49) | No |
| Cubic; Reno, in place of BBR | 1.25; 1.24 | the same | No |
| No group commit | 1.29 (1.20 to 2.61) | the same | No |
| Nodes always poll | 1.72 (1.67 to 1.80) | the same | No: the tunnel needs the cores |
| Each rank and its node bound to one core, two steps | 1.82, 1.93 | 1.19, 1.23 | No |
| Early saves a few at a time, each lot when the last is stored, with neighbour waits | 1.27 (1.16 to 1.40) | 1.19 (1.18 to 1.37) | No |

Sending the copy beside the save was not built. Its reader may not use it until it hears of three syncs, which takes either the same three hops
or 18 more packets a subcycle, and the barrier of one hop shows what packets cost.
