# One node against 350

**The problem.** A write must invalidate every reader before it completes, and every reader then wants the page again. One thread cannot send 350 packets quickly.

Measured on 16 cores of an otherwise idle AMD EPYC guest with `--durability memory`, as medians of three runs with their range, unless said otherwise.

## Invalidating (`fan-out-write`, 4cd3c86)

| design | write, p50 |
| --- | --- |
| The owner tells each reader (`invalidation_tree=false`) | 11.9 ms (11.1 to 12.7) |
| **Through √hosts delegates** | **6.0 ms (5.4 to 6.2)** |

Sent directly, each invalidation costs the owner 34 µs. The tree has two levels because between machines a round trip costs far more than a message.

The target of 3.3 ms is **missed**; Central-DSM takes 6.6 ms by the founders' notes. With 22 nodes a core the limit is the machine, not the tree: each
reader is woken, decrypts, frees the page and answers, at about 100 µs by estimate from calls.md. That is 2.2 ms on 16 cores before the tree's four stages and the save.
Binding nodes to cores gave 6.4 ms against 5.4, one run each. Saving while the invalidations travel would gain one round trip, under a tenth, and was not built.

## Barriers (`barrier`, 400 nodes, 0b94e53)

7.0 ms (5.7 to 7.1), through the same kind of tree. The target of 3.8 ms is **missed**; Central-DSM takes 7.6 ms by the notes. The 16 cores are nearly full: a barrier
costs a node and its rank about 200 µs, so the floor is 5 ms, and no other tree changes that. Three ways of binding were tried against 6.5 ms unbound, one run each:
neighbours on one core 5.0 ms, on a pair of cores 6.0 ms, dealt round the cores 8.8 ms. The first slows other work (calls.md).

Later, with cheaper packets and turns, the tree's width was tried again. Medians of two runs each: groups of 3 took 4.8 and 4.4 ms, of 5 took 4.9 and 4.8,
of 8 (kept) 4.0 and 4.3, and of 20 took 4.7 and 4.3. In a profile, a quarter of the time goes on waking and switching tasks, and no function of the node has over 2%.

## Rereading 2,000 pages (`fan-out-read`)

With 100 nodes, on a 32-core machine that other work kept at a load of 25 to 170, in three pairs of runs:

| design | pages a second | a round |
| --- | --- | --- |
| The owner sends every copy (`relay_reads=false`) | 87,000; 109,000; 114,000 | 2.3; 1.8; 1.7 s |
| **Readers pass copies on** | **107,000; 167,000; 369,000** | 1.9; 1.2; 0.5 s |

The owner alone is bound by its one thread. Relays carry 92% of the copies and use whatever cores are free.

**With 351 nodes on 16 cores the run did not finish**, either way: seven runs of seven gave no figures. In the one whose output was kept, ranks were ended as after a lost host,
although nothing had failed. The cause is not confirmed. A repeat on the busy machine ended the same way: nodes were held up for half a second, and then dials between running nodes timed out.

It finished at 7cef605, in 13.6 s a round, with nodes held up for up to 2.8 s and one at 586 MB. Readers asked for more when answers were late, and then asked
twice. With a prefetch window that backs off, and a bound on the messages of one turn (09f0d81), a round took 13.4 s, the longest wait fell from 16 to 10 s, and
the largest node had 143 MB. One run each.
Two suspects: nothing bounds how many of the 700,000 requests the owner takes in one turn, and the pages span 125 small shards, so nearly all pairs of nodes connect at once.
