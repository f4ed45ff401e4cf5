# A node's memory

Status: current.

**The problem.** An idle node with a 64 GB block should take 25 MB, and a busy one its pages plus 10% and 50 MB, under the user's limit. All
figures were measured, as the node's anonymous and file pages plus all of its shared files.

| `fdsm bench` | at 681220a | at 692ce8b | beyond its pages and 10%; the target is 50 |
| --- | --- | --- | --- |
| `idle`: 5 nodes, 64 GB | 21 MB | 22.5 MB | |
| `sweep`: a block ten times the limit of 67 MB | 167 MB | 115 MB | 41 MB |
| `tidewater -n 6`: 160 MB a rank | 296 to 330 MB | 262 MB | 39 MB |
| `tidewater -n 5 --rank-size 800M` | | 1,088 MB | 46 MB |

The limit holds for pages, but for the 2 MB that wait for their saves. The rest, by the sizes of its structures:

| part | cost |
| --- | --- |
| Code and libraries, shared among a machine's nodes | 12 MB |
| A page that is held, or one of the last 32,768 that were | 250 bytes |
| An older page that the node owns or has owned, until the next reset | 34 bytes |
| A version that it keeps. There are three of each written page in the cluster, and six while a checkpoint needs the older one | 50 to 56 bytes |
| Pages on their way, and freed memory that the allocator has not returned | about 15 MB |

That is 10.5% of the pages where each node holds its share of the block, and 14% if all of them are rewritten between checkpoints. So by estimate the 50 MB run out
at 2 GB a node in the first case, and 400 MB in the second. They also run out when a node keeps far more than it holds: at about 300,000 versions under a small limit.
A keeper could drop a page's older version once a checkpoint has passed the newer one, which would bring the second case close to the first, on the disk too. That is not built.

## The keeper's index

It follows the size of the block, not the pages held, and at 160 bytes a version it was what missed the target. A hash table had 64 bytes a slot and was
often half empty.

| option | verdict |
| --- | --- |
| An array for each shard | Small for a full block, but 400 KB for a shard with one written page, and it needs a second table for older versions |
| **Chosen:** a sorted list for each run of 32 pages (`core/page_runs.h`), of 24-byte entries | 26 to 32 bytes a version, for any number of versions, and under 100 for a lone page. Sweep: 167 MB to 131, with dormant pages in the same structure |
| Entries of 16 bytes | A busy page's serial passes 32 bits within hours |
| An index on disk | Removes the cost, for a read at each reset and each fetch. Not built |

Two things that were not the index gave as much again. Streams held megabytes for batches of 256 pages (10 MB with many peers). And the store's thread had a heap of its
own, where the pages that it had read left 8 MB free that the node could not use.

## What parcels cost

At 9c3d9d4 a node took 7 to 11 MB more than at 692ce8b. A sampling profile of the live heap, at its peak and by call site, found all of it in bytes on their way. The heap is never
given back, so a burst sets a node's size for good. Each row adds to those above it; two or three runs each, on 16 cores beside other work.

| MB | `sweep`; the bound is 123.8 | `tidewater -n 64 --rank-size 16M`, beyond its pages and 10%; the target is 50 | `idle`; the target is 25 |
| --- | --- | --- | --- |
| 9c3d9d4 | 131 to 133 | 63.4 to 66.4 | 25.3 |
| **A batch has at most 192 KB.** It had up to 48 messages, and a parcel is one message, so the buffers for its frame, its packed form and its ciphertext grew to 4 MB each, and were kept. The log's queue of lines is shorter too | 126 | 54.8 to 58.9 | 24.4 to 24.6 |
| **The window of saves counts packed bytes too**, on one machine. A page is in memory about six times until it is saved, and noise is two thirds larger than the ocean's pages | 124 to 126 | 48.4 to 50.5 | |
| A keeper reads 256 versions at a time, not 2,048, and the heap has the other half of the log's huge page | **121.8 to 124.0** | **46.6 to 48.6** | **21.9 to 24.6** |

The heap grows by huge pages, so `sweep` lands on one side of its bound or the other. The ocean's 16 steps on 16 ranks took 5.9 and 5.6 s before the last two rows, and 5.8 and 6.2 after, which is within the noise.

At aadde7b, with the changes to prefetching, restores and the exchange that followed, `sweep` took 124.7, 122.4 and 124.5 MB, tidewater's overhead was 52.8, 48.7 and 50.6, and `idle` 24.1, 22.0 and 24.4.
So **the first two miss in two runs of three**, by up to 0.9 and 2.8 MB. A page that is being saved is still held twice at its owner, plain and packed; packing straight from the mapping would save about 2 MB.

| set aside | why |
| --- | --- |
| A window of 448 pages for all data | The same memory, but it narrows the ocean's too: 5.3, 5.5 and 5.2 s against 5.1, 5.1 and 5.3 |
| `malloc_trim` after a burst | It does not lower the peak, and would split the huge pages that gain a busy node 10%. Not built |

## Pages that have left

A former owner must forward requests until the shard's next reset, and a steward is the former owner of everything in its shards.

| option | result |
| --- | --- |
| A whole entry each, and a reset of the fullest shard beyond 131,072 | The sweep caused 20 resets, and its node's peak resident size was 132 MB. Any steward of much over 512 MB that held few pages itself would have reset shards for ever |
| **Chosen:** a dormant entry of 48 bytes (now 32), with room for three for each page of the limit, and 196,608 more | No reset in the sweep; 117 MB |
| Forget, and ask the keepers | A request that overtakes a grant could then not be told from a stale one |

## A wrong measure

The benchmarks first gave a node's peak resident size. That leaves out pages which only its programs have touched, and made the sweep look
within its target. `node_mb` now counts them.
