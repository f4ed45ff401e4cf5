# One sync a save

Status: current.

It replaces the second sync of [outline-gap-costs-whole-log.md](bugs/storage/outline-gap-costs-whole-log.md), and keeps its rule: no frame says that another was synced before that one's sketch is durable.

## The problem

A commit synced the log and then the outline. That had doubled a saved write, from 414 µs to 844. The outline notices no damage; it only names what wide damage has cost.

## Options

Median µs for a frame of 8 KB, in a probe, on ext4 over a virtual disk.

| | one keeper | three on one disk |
| --- | --- | --- |
| Log, sync, outline, sync | 250 | 437 |
| The log alone, which is the roofline | 106 | 185 |
| Both files at once, a sync each | 224 | 380 |
| Both preallocated, `RWF_DSYNC` | 154 | 307 |
| One file, two writes in a row, one sync | 150 | 287 |
| **One file, two writes at once, one sync** | 120 | 226 |
| Each sketch in the next frame | 101 | 189 |

The last is weaker: one wide hole takes a frame and the next, which names it.

## The design

[The ring](../docs/storage-format.md#the-ring) is the log's first segment.

- The probe overlapped the writes with `io_submit`. Containers refuse that or io_uring, and all nodes of a machine share `fs.aio-max-nr`. So the sketch goes through the page cache, by a second descriptor, and `sync_file_range` starts it.
  If that call is refused, the sync writes it. It is no slower: for three keepers on a busy day it took 356 and 370 µs, against 423 and 445 with `io_submit`, 315 and 338 for the log alone, and 711 and 731 for two syncs.
- There is no migration of its own. Every log, old or new, gets its ring by compacting its first segment, so each run exercises that path, and a kill meets only states that compaction had already.
- A sketch may now be durable without its frame. A start wipes such records, or a later rebuild would bring back a write that it had given up.
- The ring names the last synced frame too. After a power cut the loss of any commit but the last is noticed, where 5 s of them could pass for a torn tail.
- The ring is in the same file as its frames, so it has a mirror in another.

## The mirror

With two syncs, no damage to the log's file alone could cost a keeper its log: that took a second hole, in the outline. With only the ring, one hole did, after a power cut, which all hosts may meet at once.
Syncing the outline 250 ms after a commit narrowed that, but a busy log is always within 250 ms of a commit.

Median µs for a frame of 8 KB, in a probe with three keepers on one busy ext4 disk, in turns; the range of six:

| the sketch goes to | µs | |
| --- | --- | --- |
| The outline, with a second sync | 872 to 970 | |
| The ring | 386 to 426 | One hole takes both |
| A written file of its own, with a second sync | 653 to 714 | |
| That file, written out before the log's sync | 372 to 410 | Only the file system's habits make it durable. Where they fail, a hole in the frames alone costs the log |
| **Both the ring and that file** | 438 to 473 | Where they fail, the ring is left |

The mirror shares the log's flush only on ext4 and XFS, and is synced by itself elsewhere. Each start writes it anew, so a copy that shares its blocks with another does no harm.
On a busy machine its cost was below the noise. In five turns, the p50 of `fdsm bench write` was 844 to 1,098 µs with it, 860 to 1,229 without, and 1,294 to 1,524 with format 4.

## What it gained

`fdsm bench write` on five nodes and an idle machine of 32 cores, three turns of two runs each:

| µs | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| 0.2.0 with format 4 | 795 to 877 | 1,163 to 1,360 | 1,917 to 2,916 |
| With the ring | 463 to 598 | 877 to 1,130 | 2,081 to 4,162 |

That is about 0.65 at the median. The worst thousandth is no better, since one commit in 256 still syncs the outline. On a busy machine the median was 0.5 to 0.9 of 0.2.0's, and 0.53 and 0.58 of the commit just before.
The commit itself has halved, and is within 13% of the log alone. So half for the whole write would take a shorter way to the disk's thread and back.

The ocean on 6 ranks with a checkpoint each step did not change beyond the noise, and writes 2.3% more bytes, since its sketches go to the disk twice.
