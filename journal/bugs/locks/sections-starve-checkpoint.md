# Overlapping sections starved a checkpoint

**Found by** an independent test of the core.

**How it showed.** With eight workers that each took their own lock in a loop, a checkpoint had not ended after 20 s.

**Cause.** It waited for a moment with no lock held, and put new sections off only after that.

**Fix.** Once all ranks have come, a thread that holds no lock gets none. The request names its thread, so the node can tell a new section from a nested lock, which it must grant.
The same holds for a checkpoint outside a job.

That alone hangs a section which waits for another thread or process to begin one. So the nodes meet to learn whether all sections have ended, before any of them stops its stores.
If some have not after half a lease, all let new ones in until those end, for as long again at most, and then try for twice as long. No answer depends on these times.

**Test.** `Gathering.NoSectionBeginsWhile*`, `NorOneOfAnotherThreadOfTheHolder`, `ASectionThatACheckpointWaitsForMayWaitForOneThatHasYetToBegin`.

**Cost.** A job that has restored passes one more barrier in each checkpoint. A section that waits for a new one delays the checkpoint by half a lease.
With this and the changes beside it, the ocean on 16 ranks makes 8,670 steps an hour (8,370 to 8,920), against 9,240 (7,720 to 9,580) before: three runs each, in turns.
