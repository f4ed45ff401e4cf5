# Ranks in step, between machines

Status: current.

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

Better compression was tried on a dump of four tiles. LZ4 leaves 70% at 5.6 GB/s. Sorting the bytes of each word apart first leaves 63% at
0.9 GB/s, and Zstandard after that 60% at 0.4. The rest is the noise of mantissas.

## 400 ranks on 100 machines

These machines were about twice as fast as those of [real-machines.md](runs/real-machines.md): the code that had made 855 steps an hour on
100 made 1,751, and the twin 9,706, in single runs of 15 steps. Those include the slow first steps, which the tables leave out. The machines also
slowed by a tenth or more within the quarter of an hour. Each
table is one run, and each row adds to the one above unless it says otherwise.

| barriers | step | subcycle, ms | checkpoint |
| --- | --- | --- | --- |
| The changes above, with early saves at every beat | 1.75 (1.74 to 1.87) | 10.0 | 0.03 |
| No early saves | 1.91 (1.75 to 1.92) | 5.3 | 0.68 |
| Bulk goes to the keepers with the fewest unanswered saves, and the steward gets no preference | 1.70 (1.69 to 1.83) | 5.4 | 0.50 |
| A fourth keeper for each lone save | 1.59 (1.53 to 1.71) | 5.2 | 0.50 |
| As the third row, but the old barrier, and the steward always saves | 1.67 (1.62 to 1.84) | 6.5 | 0.47 |
| As the third row, but with couriers (before their hold was shortened) and no LZ4 | 2.93 (2.91 to 3.29) | 13.7 | 0.75 |

| neighbour waits, no early saves | step |
| --- | --- |
| Bulk by load, but the steward always saves | 1.98 (1.96 to 2.05) |
| The steward gets no preference | 1.79 (1.64 to 1.86) |
| Lone saves go to the keepers that have lately been quickest | 1.60 (1.53 to 1.65) |
| And to a fourth | 1.58 (1.45 to 1.64) |
| In place of both, lone saves go to all five | 1.68 (1.57 to 1.92) |

| the code as it was kept, with barriers | step | subcycle, ms | sums | checkpoint |
| --- | --- | --- | --- | --- |
| Keepers by page, 768 saves at once, early saves at every beat | 2.10 (1.98 to 2.20) | 12.2 | 0.27 | 0.04 |
| Keepers by load, a fourth, and 320 saves at once | 1.89 (1.86 to 1.92) | 11.6 | 0.26 | 0.04 |
| No early saves | 1.74 (1.70 to 1.86) | 6.5 | 0.27 | 0.50 |
| Early saves only 20 ms after a beat, 96 at a time: kept, with 16 of the quickest save for the 20 ms | 1.70 (1.65 to 1.83) | 6.7 | 0.65 | 0.06 |
| The same, 48 at a time | 1.78 (1.68 to 1.83) | 6.9 | 0.54 | 0.19 |
| That, with no fourth keeper | 1.78 (1.74 to 1.83) | 6.9 | 0.58 | 0.15 |

- **Early saves never overlapped anything.** A lump at each beat doubled the subcycle, because all 400 ranks wait for whichever packet stood behind
  the longest lump. In lulls they gain the ocean next to nothing either, as they stretch the sums. They stay for programs that compute between beats.
  With one rank on each of 24 machines, lumps at every beat did win, by 0.64 against 0.78, before keepers were chosen by load. That case was not measured again.
- **The window.** With all of a burst sent at once, some rank was often 200 ms late; the likely cause is a packet lost in a full queue. Limiting the
  halos' saves too took a step from 1.89 (1.86 to 1.91) to 1.76 (1.65 to 1.86). Windows of 48, 96, 192 and 400 gave checkpoints of 0.76, 0.62, 0.55 and 0.50 s.
  In another run 256 gave 0.40 and 768 gave 0.48. It widens where even the quickest save is slow, as between distant sites.
- **The fourth keeper** gained 7% alone and next to nothing beside the choice by delay. It stays because it also keeps those delays known, and covers a keeper that
  turns slow. It is not asked if it shares a domain with one of the three, or it could complete a save on two machines.
- **What it costs.** A steward now lacks some of its shard's newest versions, and fetches them from other keepers after a reset. That was not measured.

## What is left

Of 1.7 s, the subcycles take 0.8, and 11 MB a rank, three times over, about 0.5. The sums take 0.27, for about sixty handoffs in a row, and the halos 0.15.
Neighbour waits gain little over barriers, because the slowest machine sets the pace either way: the twin's subcycle took 2.8 ms here. The next things to try are
a copy of each save on the writer's own machine, which cut the bytes by a quarter, and a handoff whose keepers answer the next owner.

Of all this, only the waits and the top of a large barrier act on one machine. In three alternating pairs on a busy one, 16 ranks with neighbour waits made 8,420 to
9,421 steps an hour with the change to the waits, and 6,960 to 8,980 without. Barriers, which it hardly touches, ranged as widely, so that shows nothing.
