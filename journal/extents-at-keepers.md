# Extents at keepers

Status: current.

## The problem

A saved page cost its three keepers 12.3 µs of processor time: 3.0 for the index, 3.4 for copies and slots, 2.1 for two checksums, 2.2 for parity, and 1.6 for the outline, the write and compaction.
A probe that only checks an extent and writes it took about 2, with no index, parity or outline.

## Options

| option | result |
| --- | --- |
| An extent as one entry, decoded into an aligned buffer and written from there | Not built. It spares one copy, which now takes 0.76 µs. But the checksum would then pay for the same cache misses, each extent would be padded and be a write of its own from scattered pages, and erasure, compaction and every repair would need a second form |
| The owner's checksum, checked by each keeper | Dropped. A keeper must hash the page anyway, so it only adds a pass at the owner |
| **An extent as one request, whose pages stay entries of their own** | No change of format, and every repair works as before |

The keeper hands the whole extent to the disk's thread, which copies each page once, into the frame. A page that it holds already is left out. Erasures travel in lists.
A frame under 256 KiB waits for its commit, and the thread does not poll after bulk.

## What each change gained

The ocean with `--tiles 6 --fields 10` and a checkpoint each step, by `perf`, one run each on a busy machine. Figures are µs a saved page, for all three keepers. Extents had up to 16 pages.

| | before | after |
| --- | --- | --- |
| The disk's thread, by one sync a save | 6.4 | 5.9 |
| The same, by the changes here | 5.9 | 5.3 |
| Of that, parity, with AVX2 where there is any | 0.62 | 0.18 |
| The shelf | 0.90 | 0.61 |

What is left in that thread is 2.1 in the kernel, 1.0 for checksums, 0.76 for the copy, and 1.4 for the index, parity and allocation. The disk gets 153 MB a step for about 142 MB of pieces.

None of this shows in the ocean's rate while owners save page by page. On 16 idle cores it made 12,200 steps an hour, and MPI with three synced copies 20,700. A step wrote 410 MB with 190 flushes, against 540 MB with 10.
At that disk's 3.2 GB/s, 410 MB take 128 ms, so 1.25 times MPI needs saves that overlap the computing. On 8 busy cores, leaving out every sync gained 0 to 17%, and memory durability 16 to 39%.

## Wrong guesses

- A search without branches was slower in the shelf: 0.62 µs against 0.41. Starting where the last one ended replaced it.
- Parity was thought to be slow because it ran after the write, on a cold cache. Moving it before the write changed nothing; the width of its vectors did.
- Holding back short frames saved only 0.2% of the bytes.
- A frame's checksum could cover only its pieces' checksums. That would gain at most 0.5 µs for a new frame format, and was not built.
