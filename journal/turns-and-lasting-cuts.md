# Three waits that stay open

**Found by** a review of the documents against the promises. Each has a story in `tests/protocol/known_waits_test.cpp`.

| known issue | cause | what was weighed, and not built |
| --- | --- | --- |
| `store-served-out-of-turn` | An owner applies all waiting writes and atomics with one save, wherever they stand in its queue, so they pass stores. And a page waits only 20 ms for a thread that has no processor, which then needs another turn | Keeping the order would cost a save for each group of calls between two stores. Waiting longer for a thread lets a paused process hold up every other writer |
| `writer-with-two-keepers-holds-reset` | With one keeper dead, the reset needs one of the two that still renew the writer. After the others have missed it for a lease, that one gives it a lease to save, and then waits out its lease: 4.55 s in the story | Ending the lease at the recall would save one of the three, and fence a writer that can still save through the fifth keeper. The writer cannot release either, since that would tell the steward that its stores are saved |
| `resets-follow-each-other` | A batch takes at most one relay. Two writers that need two can pass a page only by a reset. A third host waited at most 0.9 s meanwhile, so the shard serves in between | Routes of several hops |
