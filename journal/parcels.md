# A cheaper saved page

Status: current, but for the owner's path: see [owners-extents.md](owners-extents.md), and for even shares: see [early-saves.md](early-saves.md).

**The problem.** Once pages were lent, the checkpoint was over half of the ocean's step: 3,200 pages a rank, three copies each. It took 200 ms
against the protected twin's 150, and 47 µs of processor time a page, which an overlapped checkpoint only moves into the subcycles.

## Roofline

| bound | for 16 ranks |
| --- | --- |
| The disk. Sixteen threads wrote 470 MB in 110 to 140 ms, in writes of 1 MB or more. With a sync after each 256 or 512 KB it took 190 to 330 | 125 ms with LZ4; 105 with residues |
| Memory: one snapshot, and four copies of 2.5 KB for each keeper, mostly not in the cache | About 7 µs a page, or 22 ms a core |
| Between machines: 140 MB/s for four ranks | 0.81 s with LZ4 and three copies; 0.46 with residues and two |

So bytes bind a checkpoint that blocks, and processor time binds one that overlaps.

## What each change gained

16 ranks on 16 cores of an AMD EPYC guest that ran nothing else, steps 7 to 26, three runs in turn; every digest was the same. Nodes did not poll
(`FDSM_SPIN=0`), so that their processor time means work. That of a page is what all nodes use beyond a run without checkpoints. The disk grew slower from run to run.

| | µs a page | checkpoint, ms | step, ms |
| --- | --- | --- | --- |
| Before (120f94d) | 47, 48, 47 | 192, 202, 214 | 352, 364, 382 |
| Parcels (1191bfd) | 39, 39, 38 | 174, 182, 218 | 328, 349, 382 |
| With the new exchange: all but the sweep | 35, 33, 37 | 160, 158, 198 | 300, 296, 343 |
| All but residues | 27, 27, 30 | 147, 183, 206 | 274, 302, 337 |
| **All** | **26, 27, 26** | **127, 150, 165** | 249, 279, 290 |

- **Parcels.** Up to 16 pages share a message, an answer and an allocation, and the owner packs each once. The log still has an entry for each page. That costs
  a keeper little beyond the copy, and lets pages be erased and loaded one by one. Stripes of 64 pages keep their keepers where the load allows, so old versions die together.
- **The sweep.** The wrong guess was that the keepers were the cost. As much went at the owner, where each page took seven steps to be protected, saved and opened again.
- **Residues**, below.

With polling, as by default:

| ms a step | checkpoint that blocks | overlapped, which can lose two steps |
| --- | --- | --- |
| fdsm over shared memory | 216, 262, 266 | 200, 221, 222 |
| Protected MPI twin over shared memory | 164, 173, 179 | |
| fdsm over TCP | 290, 324, 306 | 280, 287, 283 |
| Protected MPI twin over TCP | 162, 197, 194 | |

The checkpoint itself is now about the twin's (127, 161, 171 against 126, 156, 150). The rest of the step, 90 ms against 40, is the exchange.
**The aim of 20 µs is missed.** By a profile, copies take about 8 µs, packing 2.5, the allocator up to 4, and the keepers' and the owner's tables 4; most of that waits for memory.
Packing straight into a ring that the keeper's disk thread reads would remove half of the copies on one machine, and none between machines. Neither that nor a pool for snapshots is built.

The rest of a step is slower after a checkpoint than without one: by about 20 ms in these runs, and by up to 55 in others. By the nodes' counters with ten fields, compaction is not the cause: a step reads 3 MB and
writes 401. The step's tracer has to be opened again, which takes 20 faults and 580 pages read ahead a rank, and the ocean's phase grows by 9 ms. Nodes sleep 127 times a step and not 82. The remainder was not found.

## Fewer bytes

Packing once made a costlier way affordable. On the 18,544 pages that differ between two steps of a real run:

| | bytes a page | µs | µs for noise |
| --- | --- | --- | --- |
| LZ4 | 2,956 | 0.7 | 0.4 |
| Residues from the word before; from a parabola | 2,667; 2,506 | | |
| Residues from a straight line | 2,513 | 0.6 | 0.05 |
| **The shorter of that and LZ4** | **2,491** | 1.3 | 0.4 |

It is 60 lines of our own. The libraries that were tried, Blosc and Zstandard, leave over 2,800 bytes in 3 to 9 µs ([one-disk.md](one-disk.md)). Trying both ways means
that no data takes more room than before. Rough fields and those of floats gain less, or nothing.

## Saves that yield

An overlapped checkpoint's pages were packed a window at a time, 768 in one turn. Now it is a parcel a turn, and only while the links have room for bulk. Among 120 ranks on 30 machines the median step went
from 2.32 to 1.89 s, in one run each, which is within their noise. It was no faster there than a checkpoint that blocks.

## Small saves

Release and parcels took turns three times on a busy machine, for a second each; writes a second.

| | release | now |
| --- | --- | --- |
| One writer, memory | 4,127; 3,456; 3,331 | 4,338; 3,238; 4,277 |
| One writer, disk | 1,024; 628; 871 | 738; 931; 959 |
| Saturated, memory | 198,000; 374,000; 436,000 | 246,000; 416,000; 424,000 |
| Saturated, disk | 106,000; 91,000; 95,000 | 107,000; 110,000; 99,000 |

That shows no loss, but would hide the 0.4 µs that a lone write in memory now spends on packing.

## What lending made needless

Keepers held a sync until the saves of one beat were in, and ranks in step asked a fourth keeper ([lock-step.md](lock-step.md)). Both were removed in ef60473.
A job that does not lend lost them, and became a tenth slower than the release: a keeper began a sync for a beat's first save, and the others waited for two.

A simpler hold is back (0e0b8da). While a node's ranks wait for strictly saved copies at each barrier, its keeper holds a sync until the barrier passes, or for 400 µs.
Median ms a step without checkpoints, ten fields, taking turns:

| the release | no hold | the hold |
| --- | --- | --- |
| 178, 187, 205 | 180, 207, 220 | 180, 189, 202 |

## Even shares

The ocean's five busy fields lie in about 24 shards, whose seats fall unevenly. The keepers stored 4,269 to 13,302 pages a step, for a mean of 9,336. On one machine a keeper's answer now
says how much it has stored, and after each checkpoint a node moves stripes away from the busy ones (e9b65c3). Then they stored 5,952 to 9,990. Choosing by backlog, as between machines,
would move stripes at every checkpoint and leave old versions behind.

The gain in time is not established. Overlapped over TCP, the median step took 237 ms against 259 and 271. Over rings it took 169 against 166, and blocking 258 against 227, in single runs on a shared disk.

## What a page still costs

Over TCP, by a profile: about 5 µs to encrypt and decrypt, 6 in sockets, 6 in the disk's thread, 2.5 to pack, 3 in the allocator, 3.5 in the node's copies, and 3 to protect it and fault it open again.
That fault cannot be had for less: lifting a userfaultfd's protection from a shared page leaves it read-only in the page table. Skipping LZ4 where residues win would save 1.4 µs and
add 1% to the bytes, which bind a blocking checkpoint. It was not done, and **20 µs is still missed**.
