# The ocean on one disk

Status: current.

**The problem.** With 16 ranks on one machine the ocean ran at under half the rate of its protected twin, and at a fifth of the
unprotected one. [halo-exchange.md](halo-exchange.md) had removed the faults. What was left?

Figures are from 16 cores of an AMD EPYC guest that ran nothing else, with one virtio disk of one queue. Each is the mean of ten
steps; variants took turns, three runs each. Rows are comparable only within one table.

## Where a step goes

| ms, median run | a checkpoint each step | none | none, `--durability memory` |
| --- | --- | --- | --- |
| Ocean halos, 670 pages a rank | 33 | 25 | 9 |
| Computing, and the first subcycle | 39 | 34 | 32 |
| 119 subcycles | 115 | 107 | 40 |
| The global sum | 35 | 20 | 14 |
| Checkpoint | 156 | | |
| Whole step | 404 (382 to 417) | 206 (200 to 208) | 108 (106 to 110) |
| Written | 477 MB in 5,800 requests | 111 MB in 4,400 | |
| The twin's whole step | 197 (183 to 198) | 40 (38 to 43) | |

The halos and the checkpoint run at the disk's 2.5 to 3 GB/s. The twin syncs no halos, and its checkpoint takes as long as ours.

A timeline of all sixteen nodes gave these medians for a subcycle, in µs after the last rank left the one before:

| the last keeper has its saves | its write is done | its flush is done | the last rank goes on |
| --- | --- | --- | --- |
| 210 to 260 | 435 to 465 | 705 to 760 | 860 to 910 |

Ranks compute for about 20 µs of that. The first column was the surprise, since the median save arrives by 100 µs.

## What was changed

- **Keepers were busy dropping their own copies.** Five holes punched in the memory file take 30 to 100 µs, and every node did
  that just as its neighbours' saves came. On one machine the drops now wait until the barrier has passed, or for half a save's time,
  and so overlap with the syncs. A fixed wait of 300 µs cost memory durability a sixth of its subcycles' speed. Between machines a hop is longer
  than the drops, so nothing changes there.
- **Keepers held their sync for saves that never came.** A tile at the edge of the ice changes its strip only now and then. A passed barrier now ends the hold.
  Alone this gained nothing measurable.

| ms | before | after |
| --- | --- | --- |
| Subcycles, no checkpoints | 104, 104, 106 | 96, 98, 98 |
| Step, no checkpoints | 197, 198, 201 | 189, 191, 196 |
| Step, a checkpoint each | 383, 407, 420 | 360, 400, 410 |

## What was tried for a larger gain

| design | result | verdict |
| --- | --- | --- |
| All ice strips in one shard, so that a subcycle has 4 syncs and not 12 | 160 (154 to 162) against 206; with checkpoints 356 against 404 | It tunes the example, and between machines it would send 16 saves through each of three links. It also bounds what one log for the whole machine could win, so that was not built |
| Save the checkpoint's pages during the subcycles | The checkpoint falls from 146 to 9, and the subcycles rise from 115 to 276: 393 against 387 | No overlap: a sync queues behind the bulk writes |
| Spread a checkpoint evenly over all five keepers; 4,000 saves under way, not 768 | 396; 417; against 387 | The keepers are not the limit |
| One `RWF_DSYNC` write for a write and a sync | 191 against 190 | This disk has no write-through requests. One that has may gain |
| Hold every sync until the barrier, with no prediction | Subcycles 89 against 83, with the strips in one shard | The barrier is two hops later than the last save |
| Pack pages better. On a step's real pages LZ4 leaves 3,021 bytes, in 0.5 µs | Blosc with shuffling 2,828 in 3.0 µs; zstd 2,858 in 8.9 µs; residues from a linear guess 2,664 in 0.9 µs | At most 12% of the bytes, for a new storage format |

## The limit

Both targets stay **missed**. The disk serves one request at a time, and a step gives it the twin's checkpoint plus 120 rounds of small
syncs and the halos. So while a store is saved before it is seen, fdsm cannot pass the protected twin on one disk. With no disk at all, the step
without checkpoints is still 2.7 times the twin's.
