# A writer that reached only two keepers held up a reset for three leases

**Found by** one of 200,000 seeds of the simulator.

**How it showed.** With a third keeper dead, the reset needed one of the two that still heard from the writer. Another host's write waited 4.55 s.

**Cause.** Such a keeper cannot know that the writer has lost its majority. The others missed it after a lease; this one then gave it a lease to save, and waited out the last lease that it gave.
The writer could not release, since that says that its stores are saved.

**Fix.** The writer does know. Once it is recalled, its lease has run out and three keepers are silent, it asks the other two to evict it, and takes no renewal from then on.
They count it as lost, as they would after the wait. Its saves go on, and still count if they succeed before the seal.

Ending the lease at the recall, on the keeper's side, was weighed and dropped: it would fence a writer that can still save through the fifth keeper.

**Test.** `KnownWaits.WriterThatReachesTwoOfFour*` and `Keepers.WriterThatReachesOnlyTwo*`, which allowed three and a half leases and now allows 2 s.

**Cost.** Such a writer is fenced after one lease, like one that is cut off altogether. Before, it survived if the cut healed within three.
