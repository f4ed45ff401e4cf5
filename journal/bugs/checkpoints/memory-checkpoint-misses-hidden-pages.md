# A memory checkpoint left out the pages that a lapsed lease had hidden

**Found by** a tester of checkpoints.

**How it showed.** A host was cut off or paused for 1.6 s while its rank waited in `fdsm_step`. The next failure restored that step with most of the rank's pages from an older one, and the job ended with status 0 and wrong bits.

**Cause.** A lapse moves dirty pages to a second list, and they become their node's charges only once their saves have ended. The checkpoint listed the charges and the first list.

**Fix.** `Frames::dirty_pages()` gives both lists, and an invariant compares its count with the counter of dirty pages. `Frames::changed_since_checkpoint()` is the one way to ask what differs from a checkpoint.

**Test.** `MemoryCheckpoints.OneHasThePagesThatALapsedLeaseHasHidden`, and the planted bug `stranded-page-unlisted`.

**Cost.** None without a lapse. After one, the checkpoint waits until those pages are saved and can be read again.

## A check that does not rest on the listing

Before each memory checkpoint a node walks its page table. Every page that it owns and that is dirty, or has a version from stores since the synced checkpoint, must be in the list.
If one is not, the log says so, and the job takes a synced checkpoint in its place. `protocol.listing_is_checked` plants the old listing, and still gets a whole step.

A sum over the owners' versions, for the restore to check, was weighed. A page with operations is in several portions, and one whose owner has no ranks is in no owner's sum, so it would fail sound checkpoints. It would also find the fault only after the work was lost.
The walk does not see a page that has left for a node with no ranks.

## Why no test saw it

Fresh seeds never drew `--load steps`, no rank was late at a step, the model had no lapsed lease, and no job of the audit took a checkpoint in memory. A seventh of the fresh seeds now draw it. Its odd seeds have late ranks with a short fault and a kill, dumps, and shared memory limits. The model strands pages, and the audit has `steps-disk-plain`.
