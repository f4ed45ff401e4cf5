# The bytes of a checkpoint

Status: current.

**The problem.** Each step, the ocean's 16 ranks save 3,200 pages each, three times: 630 MB. With a checkpoint every step it took
250 ms longer than with none, while the MPI twin's whole protection takes 180 to 230 ms. All figures were measured on a 32-core virtual
machine with one virtual disk, which all sixteen keepers share.

## The disk

Sixteen threads wrote and synced in step, with direct I/O over space that was already written.

| a write | from ordinary pages | from a huge page |
| --- | --- | --- |
| 8 KB | 0.57 ms a round | 0.56 ms |
| 64 KB | 1.1 GB/s | 1.2 GB/s |
| 256 KB | 1.7 GB/s | 2.5 GB/s |
| 1 MB | 1.8 GB/s | 3.5 GB/s |

The device pays for each physically separate piece of a request. **Chosen:** the log's buffer is one huge page, which costs a node up
to 1 MB. The twin's buffers got the same advice.

## Fewer bytes

Tried on the 49,738 pages that differ between two steps of a real run.

| encoding | size | µs a page | µs a page of noise |
| --- | --- | --- | --- |
| Leaving out zero words | 0.76 | 0.2 | 0.2 |
| Only the words that changed | 0.76 | 0.4 | 0.3 |
| Difference from the last version, without leading zero bytes | 0.62 | 0.6 | 0.5 |
| The same, from the word before | 0.69 | 0.6 | 0.5 |
| LZ4, acceleration 1 / 8 / 32 | 0.75 / 0.76 / 0.76 | 1.5 / 0.8 / 0.6 | 0.8 / 0.6 / 0.3 |
| Zstandard, level -1 | 0.75 | 4.2 | 1.3 |
| Blosc: byte shuffle and LZ4 | 0.70 | 3.5 | 2.6 |

Diffs were the expected answer, and they are not: a step changes every wet word, so all that a diff leaves out is land. The one
encoding that does better needs chains of versions in the log, and a keeper that has the base. **Chosen:** LZ4, in each keeper's disk
thread. It is a library, it helps any sparse or repetitive data, and the protocol does not know of it. It is storage format 2.

## When to save

Early saves spread a checkpoint's pages over the subcycles before it ([bulk-path.md](bulk-path.md)). Milliseconds a step, five runs each,
taken in turn:

| design | runs |
| --- | --- |
| Early saves that ride on the next sync | 364, 402, 499, 513, 583 |
| The same, written as they come and synced later | 358, 377, 402, 440, 503 |
| Everything at the checkpoint | 343, 348, 393, 444, 461 |

The hope was that bulk would fill the disk's idle moments. But the device is first come, first served, so each subcycle's sync
waited behind everyone's bulk: a subcycle took 4 ms, not 1. **Chosen:** no early saves where all nodes share one machine. Between
machines, where a subcycle is mostly round trips and each keeper has its own disk, they stay on. That is an argument, not a measurement.

They also did real harm to plain stencils, which rewrite every page in every sweep: 1.75 million saves in place of 1.33. A page must now
stay the same for four beats first.

The number of saves in flight made no difference between 192 and 2,048.

## What is left

A checkpoint now runs at 2.4 GB/s, on a disk that gives 3.5. A saved page also costs 50 µs of processor time over its three
keepers, mostly in cache misses, and the busiest keeper has 1.4 times the mean. On a memory file system it takes 95 to 160 ms.

So a step is about 110 ms of subcycles, 50 for the ocean's halos (which must be saved too), 45 of computing, 15 for the
sum and 170 for the checkpoint. The twin pays only for the computing and the checkpoint. To draw level, the checkpoint would have to
overlap the next step, and `fdsm_checkpoint` would return before the stores were saved.

Between machines the same bytes bind the network. A node that is one of its own pages' keepers would send two copies, not three. Placing shards in
order along the ring would give that to programs whose layout matches, and pile the whole load on a few keepers for one that uses only the start of its
block. Moving a seat to a shard's main writer would serve any layout, at the cost of a reset and a copy. Neither is built.
