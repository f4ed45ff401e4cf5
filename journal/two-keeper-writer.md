# A writer that reached only two keepers held up a reset with no stated bound

**Found by** one of 200,000 seeds of the simulator.

**How it showed.** With a third keeper dead, the reset needed one of the two that still heard from the writer.

**Cause.** Such a keeper cannot know that the writer has lost its majority. The others miss it after a lease; this one then gives it a lease to save, and waits out the last lease that it gave.

**Fix.** None was needed in the code: repeats of a save do not count as progress, so the wait is those three leases and the reset. That is within the 2 s for each of the failures, and the guarantees now say so.

**Test.** `Keepers.WriterThatReachesOnlyTwoHoldsUpAResetForThreeLeasesAtMost`, which passes without any change.

**Cost.** None.
