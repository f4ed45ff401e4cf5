# The keeper's store

Status: current.

## Problem

The ocean commits 1 to 20 pages on each of 120 subcycles a step, and tens of megabytes at a checkpoint. On one machine 16 or
more nodes share a disk. Nearly everything stored is soon erased. A false acknowledgement, or a damaged disk that passes for a
whole one, can lose a saved write.

## Options

Measured with a throwaway loop of writes on a 32-core virtual machine (ext4 on a virtio disk with a write-back cache), one run each.
Times are the median for one commit, in µs. LMDB 0.9.24 had default, durable settings, integer keys and 4 KB values.

| | 1 page | 20 pages | 1 page, 16 processes | 20 pages, 16 processes | 1,024 pages |
| --- | --- | --- | --- | --- | --- |
| LMDB | 432 | 705 | 2,059 | 3,486 | 10,245 |
| Append, `fdatasync` | 440 | 486 | 1,402 | 2,601 | 9,640 |
| Append, direct and synchronous | 326 | 315 | 1,902 | 2,609 | 2,731 |
| `fallocate`, `fdatasync` | 337 | 432 | 1,573 | 2,408 | 3,811 |
| `fallocate`, direct | 241 | 313 | 1,650 | 2,500 | 3,371 |
| Space already written, `fdatasync` | 153 | 267 | 749 | 1,307 | 3,277 |
| **Space already written, direct** | **132** | **190** | **647** | **1,345** | **3,130** |

LMDB is about three times slower in every column. It takes 8 KB for each 4 KB value (168 MB against 84 MB in the last column), and
has no checksums. Preallocating with `fallocate` helps little, because the first write to each extent still commits the file system's journal. The
gain comes from overwriting. Direct writes add a little speed and keep stored pages out of the page cache.

## Choice

One file of recycled 1 MiB segments (docs/storage-format.md). One file needs no directory syncs and one descriptor. Instead of
preallocating, a frame that reaches new space carries up to 256 KiB of zeros with it, so a new node costs no disk and starts in 3 ms.

Recycling makes "the log ends at the first bad frame" unsafe: damage in the middle would pass for the end. So each frame says
how far the log was synced, each segment starts with a map and a digest of the others, and a witness file covers the last frames.

A damaged log is set aside whole. Keeping what verifies would save copying, but a surviving record would then vouch for later saves that are gone.

## The finished store

Through the `Disk` port, with its thread and eventfd, on the same machine while it was busy (load average 18), one run, 410 MB live:

| | |
| --- | --- |
| Commit of 1 page; of 20 | 303 µs; 495 µs (medians) |
| Bulk writes, 40 MB a commit | 430 to 500 MB/s |
| Uniformly random overwrites, the worst case for compaction | 132 MB/s, with 1.39 times the live data on disk |
| Load of one page | 133 µs |
| Recovery of 570 MB, all of it checked | 0.6 s |

## Compacting too soon

Under saturated writes most of what compaction copied was erased moments later. A busy log may now waste what it wrote in the last five seconds.
`fdsm bench write-saturated` on 16 otherwise idle cores, in turns:

| extra waste allowed | writes a second |
| --- | --- |
| None | 70,598; 79,893; 89,200 |
| Up to 64 MiB | 118,912; 133,984; 135,261 |
| **Up to 64 MiB, and no more than the live data** | 108,605; 111,679; 130,682 |

The second failed the test that a small log stays small: 4 MB of pages took 64 MB. The test stayed, and the design changed.

## What went wrong, and what is left

- A record was first assumed to fit in a segment. A shard of 16,384 pages has one of over 1 MB, so entries are cut into pieces.
- The fuzzer made a log that opened once and was damaged the next time. The reader now refuses a map that names a segment from after the end.
- Encoding and writing do not overlap, and loads share the writer's thread. One node alone therefore gets less than the disk's 1.3 GB/s.
