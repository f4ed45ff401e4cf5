# The kernel killed nodes that had default settings

- **Found by:** A tester of limits.
- **How it showed:** In cgroups of 400 MB, two ranks rewrote 140 MB each and read 55 MB of the other's. Their nodes were killed for want of memory at step 4.
- **Cause:** Copies lie in the heap, and pages in shared memory. The counts took turns in one limit, but a heap of over 128 MB never gave anything back, so a node held the peak of each. The default also left out the node's own memory.
- **Fix:** Freed memory counts against the limit too, and goes back once pages and copies need its place (`node/freed_memory.h`). That makes the counted budget real: one and a half times `--memory`, and the node's own. The default fits that in seven eighths of the cgroup (`config/memory_budget.h`).
- **Not chosen:** Giving back all that is freed, since each checkpoint would then fault its copies in again. A mapping for each extent has the same cost, and misses copies of single pages.
- **Test:** `DroppedCopies.*` and `MemoryBudget.*`. In the tester's job the largest node now peaked at 281 MB.
- **Memory checkpoints:** Their growth ends. With 39 MB a rank and one at each step, the largest heap reached 257 MB at the first synced checkpoint, and stayed at 265 MB from step 44 to 84. That is four portions, two checkpoints' snapshots, and the node's own.
- **Cost:** A node at its limit spends up to a twentieth of its time on this, and faults its next copies in again. A share of under 512 MB gives less than half for pages: 190 MB of 400.
- **Left:** The default does not follow what programs take for themselves. One that needs over a quarter of its cgroup can still meet a node that uses all its budget.
