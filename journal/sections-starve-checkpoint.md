# Overlapping sections starved a checkpoint

**Found by** an independent tester of the core.

**How it showed.** With eight workers that each took their own lock in a loop, a checkpoint had not ended after 20 s.

**Cause.** It waited for a moment with no lock held, and put new sections off only after that.

**Fix.** Once all ranks have come, a process that holds no lock gets none. Threads of one process can still starve it:
the node cannot tell a new section from a nested lock, which it must grant. That needs the thread's name in the request.

**Test.** `Gathering.NoSectionBeginsWhile*`, and `threads-starve-checkpoint` for what is left.

**Cost.** A section that waits for another process to begin one now hangs the checkpoint on one node, as it did across two.
