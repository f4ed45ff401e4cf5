# A checkpoint whose node died took in all later writes

**Found by** an independent test of the core.

**How it showed.** A node was killed in a checkpoint outside a job. Ten seconds later another process wrote a word and restored, and the word stayed.

**Cause.** The commit was saved, but only the dead node knew. The others went on in the old interval.

**Fix.** That of [a checkpoint that was no moment](checkpoint-is-no-moment.md): every node has heard that the block is closed, so its next write reads the record.

**Test.** `WholeBlock.ACheckpointWhoseNodeDiesAtAnyStepTakesInNoLaterWrite`.

**Cost.** None of its own.
