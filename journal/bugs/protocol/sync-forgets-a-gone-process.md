# A lending rank's sync saved nothing once the process that had mapped was gone

**Found by** reading `Processes::retire` beside `answers_for_stores`. Fixed.

**How it shows.** A rank stores or loads, calls `exec`, and syncs. The sync returns at once, and a crash of its node takes the stores back. So it did
for a parent that does not map, after its child or its spawned worker had exited with no detach.

**Cause.** Only a process that mapped, or had a relative that did, answered for its node's stores. Without lending, one that has gone stays listed until its stores are saved.
With lending, that save is put off, since the attempt is probably ending, and the process is forgotten at once.

**Fix.** Every process of a lending rank answers for its node, and every rank's `fdsm_detach` syncs. Keeping gone processes listed would have missed spawned workers, which are of
another family. A rank that never maps now waits for the stores of others on its node.

**Tests.** `lending.acknowledgements`, `Lending.RanksSyncCovers*`. The first had tested a detach through Python's `close`, which syncs first.
