# The cost of a moved page and of a saved page

Status: current.

**The problem.** Tidewater's target is 25,000 faults a CPU-second at 64 nodes, or 40 µs a fault. The ocean saves 3,300 pages a rank at each
checkpoint. At 681220a it made 19,300 on 16 quiet cores with its logs in memory, and 11,000 to 16,000 when other work shared them. So two builds are
compared side by side, at the same time on the same cores, or by their shares of a profile.

## Where a fault's time goes

A third of the faults are writes, each saved on three keepers. Counted at the senders, a fault is 4.5 messages in 0.48 batches, and 1.6 pages on the network.
Of the batches, 30% are for the tenth of faults that go to Zipf pages, and 30% are saves and their answers.

| part, at 64 nodes | 681220a | after the changes below |
| --- | --- | --- |
| TCP: `send`, `recv` and `epoll`, with the wake-ups that they cause | 20% | 21% |
| The protocol and its encoding. Most of it is cache misses | 26% | 27% |
| Installing, protecting and freeing pages, and asking whether a thread has run | 11% | 13% |
| TLS | 13.5% | 4% |
| The allocator | 9% | 7% |
| The store's thread | 6%, log in memory | 11%, log on disk |
| The workload and its threads' faults | 8% | 10% |

The workload's own loop, which reads or writes each word once, is 3%. Everything else is slow for one reason: a node gets its core back after others have used it,
and finds its caches and TLB cold. That is why loops in a microbenchmark misled twice, about TLS and about the allocator.

| change, side by side with the one before | faults a CPU-second |
| --- | --- |
| [Records outside OpenSSL](tls-records.md) | +17% |
| Batches of 48 messages, not 256, so that one stays in the cache from encoding to sending; only split frames are copied | +2%, within the noise. 10 MB less memory |
| Huge pages for all of a busy node's heap. The first 8 MB, which hold its links and tenancies, had small ones | +10% |
| A turn first asks the processor for the entries of all pages that its messages name | +2%, in eight pairs of eight |
| Nodes and ranks wait their turn when nodes outnumber cores | +12% |
| All of them, and the packed index of [memory.md](memory.md), against 681220a | 1.32 to 1.49 times |

Side by side, each run has colder caches than it would alone, which flatters these changes. Taking turns beside the soaks, with logs in memory, e932597 made 23,600 (20,100 to 25,600)
against 18,100 (17,500 to 18,700). **The target was not shown to be met** in these runs.

| tried and left | result |
| --- | --- |
| mimalloc as it comes; jemalloc and mimalloc with huge pages | +2%; +8% and +12%. That showed the gain to be the TLB's, not the allocator's |
| mimalloc in a heap of huge pages (0d0490d), against the C library's in one | +3%, for 8 MB more in a busy node and 7 MB more in an idle one |
| A larger thread cache in the C library's allocator; no fast bins | +1%; nothing |
| Keeping an invalidated page's frame, to spare freeing and zeroing it (5%) | No system call unmaps a shared page from another process and keeps it |

What remains is mostly the kernel's, at about half. The next large step would be messages and records for runs of pages, which would divide the protocol's
quarter by about ten for halos and hot pages. It would change every handler, and is not built.

## Earlier changes

| change | effect |
| --- | --- |
| A request for an unknown page goes first to whoever owned the last such page of its shard | Two packets for a scattered read, not three |
| Pages that are read together are relayed by one reader, not each by a random one | Batches that start with a relay order: 8% of the orders, then 3% |
| The first answer to a registration no longer makes the tenant ask all five keepers again; shards with the same keepers register together | 5,267 messages in 3,286 batches a node, then 2,806 in 518 |
| All three | Batches a fetched page: 1.14, then 0.73 |
| The log copied each page a byte at a time (`std::ranges::copy` of a span, with g++ 12) | 2.2% of all time, and a third of the store's |
| Huge pages for a busy node's heap; no semantic interposition in the core | 3% and 21% in two side-by-side runs, which is within the noise |
| A node with long turns on full cores gives up its short time slices | 6% and 7%, side by side in both orders |
| A fault on a page that the program has hinted teaches the prefetcher nothing | 2% and 11% side by side. Before it, turning the prefetcher off saved 20% |

In all, a fault costs only about a tenth less than at 2459ec2 (memory durability: 16,400 to 17,000 faults a CPU-second, against 14,900 to
15,400). Short slices and the prefetcher's subscriptions came in between, and spreading saves over more keepers
([scale.md](scale.md)) cost 6% at this size.

## Tried earlier

| option | result |
| --- | --- |
| jemalloc, mimalloc | jemalloc was 2% better side by side and took 8 MB more; mimalloc was 5% worse than it |
| Sleeping 2 ms after each turn, for larger batches | 5%, at the cost of every fault's latency |
| `SCHED_BATCH` and long slices for the node | About 10%. Left at first, because a node would then wait behind its own program's threads |

A wrong turn: the run that was started last in a side-by-side set always won, because it ended on a quieter machine. That first made huge
pages look like a sure 15 to 20%. The figures for the allocators, the sleep and `SCHED_BATCH` have that bias too.

## The checkpoint

The store writes no more than it is given (866 MB for 210,000 versions), so a checkpoint cannot be much shorter than its bytes allow. But the
ocean writes its fields at the start of a step, and then spends 120 subcycles waiting on small messages.

| option | verdict |
| --- | --- |
| Return from `fdsm_checkpoint` before the saves are done | Weakens the promise, and needs a third version of each page |
| Save every dirty page at every barrier | Pages that are written in each subcycle would be saved 120 times |
| **Chosen:** count the beats between checkpoints, and spread the saves over the last 128 of them | A page that is written again waits longer next time, by half of what remains |

With `fdsm-ocean --tiles 8 --fields 12` the checkpoint fell from 200 ms to 37 to 53 ms, for the same number of saves a step. **On the crowded
machine the whole step did not gain:** twelve steps took 8.9 and 8.9 s with early saves, and 9.2 and 8.1 s without. The work has moved into the
subcycles, so a step can gain only where processors, network or disks are idle there, as they should be between machines.
`--tune early_saves=false` turns it off.
