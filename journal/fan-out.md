# One node against 350

Status: current.

**The problem.** A write must invalidate every reader before it completes, and every reader then wants the page again. One thread cannot send 350 packets quickly.

Measured on 16 cores of otherwise idle AMD EPYC guests with `--durability memory`, as medians of three runs with their range, unless said otherwise.

## Invalidating (`fan-out-write`, 4cd3c86)

| design | write, p50 |
| --- | --- |
| The owner tells each reader (`invalidation_tree=false`) | 11.9 ms (11.1 to 12.7) |
| **Through √hosts delegates** | **6.0 ms (5.4 to 6.2)** |

Sent directly, each invalidation costs the owner 34 µs. The tree has two levels because between machines a round trip costs far more than a message.

The target is 3.3 ms; Central-DSM takes 6.6 ms by the founders' notes. With 22 nodes a core the limit is the machine, not the tree: each reader is woken, decrypts,
drops the page and answers. Single runs, as each change came in:

| change | write, p50 |
| --- | --- |
| Faster TLS records | 4.5 ms |
| `SCHED_BATCH` (calls.md) | 4.3 ms |
| The save runs beside the invalidation; a node that nobody maps frees discarded pages 256 at a time | 3.6 ms |
| Waiting nodes do not poll in a crowd | 3.4 ms |

Seven runs on three machines then gave 3.2 to 4.0 ms, with a median of 3.6, where 681220a took 6.4 to 6.8. So the target is **missed** by a tenth. Binding nodes to cores gave 13.8 ms.
Passing an invalidation along a short chain of readers would spare a quarter of the packets, but costs a hop for each between machines, and was not built.

**The overlap was unsafe at first** (b20e925). A lock holder's write could reach three keepers while a reader still had the old copy. If the holder then died, that reader could get the
lock, read the old bytes, and see the write appear inside its section. Thousands of random seeds had passed; reading the change found it. A holder's operations now wait for
the round (5752dc4, `Locks.DeadHoldersWrite*`).

## Barriers (`barrier`, 400 nodes)

Through the same kind of tree. The same seven runs gave 3.4 to 4.4 ms, with a median of 4.3, where 681220a took 6.2 to 7.1. The target of 3.8 ms is **missed**, and met in two runs; Central-DSM takes
7.6 ms by the notes. The 16 cores are nearly full: a barrier costs a node and its rank 120 to 170 µs, as the machine goes, which is 3.0 to 4.3 ms, and no other tree changes that.
calls.md has what was tried on that cost.

Later, with cheaper packets and turns, the tree's width was tried again. Medians of two runs each: groups of 3 took 4.8 and 4.4 ms, of 5 took 4.9 and 4.8,
of 8 (kept) 4.0 and 4.3, and of 20 took 4.7 and 4.3. In a profile, a quarter of the time goes on waking and switching tasks, and no function of the node has over 2%.

## Rereading 2,000 pages (`fan-out-read`)

With 100 nodes, on a 32-core machine that other work kept at a load of 25 to 170, in three pairs of runs:

| design | pages a second | a round |
| --- | --- | --- |
| The owner sends every copy (`relay_reads=false`) | 87,000; 109,000; 114,000 | 2.3; 1.8; 1.7 s |
| **Readers pass copies on** | **107,000; 167,000; 369,000** | 1.9; 1.2; 0.5 s |

The owner alone is bound by its one thread. Relays carry 92% of the copies and use whatever cores are free.

With 351 nodes on 16 cores, a round moves 700,000 pages:

| design | a round | processor time a page |
| --- | --- | --- |
| No bound on a turn's messages or on prefetching | Overload ended the job | |
| With both bounds (09f0d81) | 13.4 s | |
| Heartbeats in rounds, and faster TLS records | 11.9 s | 217 µs |
| The relay is the first reader among the requester's √hosts neighbours | 7.1 s | 101 µs |
| `SCHED_BATCH` | 4.8 s | 70 µs |
| **After late answers, the window widens by one page for every sixteen** | **2.6 s (2.5 to 2.6, three runs)** | 49 µs |

- Relays used to be picked by their place in the copy set. That order differs from page to page, so a reader got each page from another node, in a packet of its own, and nearly all
  pairs of nodes connected.
- Heartbeats were the wrong guess: on a 64 GB block, where the pages have five or ten keepers, a round still took 10.1 s.
- A window of at least 256 pages took 9.6 s, on a noisy machine. Answers came so late that readers asked twice.

The copying alone would take about 0.5 s, by estimate. What is left is five messages for each page and reader, of which two pass through the owner's one thread, at about 4 µs a page.
Messages about ranges, or a copy set kept by the delegates, would lift that. The second would leave an owner not knowing whom to evict when a delegate dies.
