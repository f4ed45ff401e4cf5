# A memory checkpoint left out the pages that a lapsed lease had hidden

**Found by** a tester of checkpoints.

**How it showed.** A host was cut off or paused for 1.6 s while its rank waited in `fdsm_step`. The next failure restored that step with most of the rank's pages from an older one, and the job ended with status 0 and wrong bits.

**Cause.** A lapse moves dirty pages to a second list, and they become their node's charges only once their saves have ended. The checkpoint listed the charges and the first list.

**Fix.** `Frames::dirty_pages()` gives both lists, and an invariant compares its count with the counter of dirty pages. `Frames::changed_since_checkpoint()` is the one way to ask what differs from a checkpoint.

**Test.** `MemoryCheckpoints.OneHasThePagesThatALapsedLeaseHasHidden`, and the planted bug `stranded-page-unlisted`.

**Cost.** None without a lapse. After one, the checkpoint waits until those pages are saved and can be read again.
