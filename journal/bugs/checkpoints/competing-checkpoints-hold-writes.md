# Competing checkpoints outside a job hold up their nodes' writes

- **Found by:** An independent test of the core's locks and writes.
- **How it showed:** With one process on each node checkpointing back to back, a write on such a node waited up to 0.5 s with 5 nodes, 2.6 s with 11 and 10.7 s with 23. With 1 s between the calls of 23 it was 1.2 s. No answer was wrong.
- **Cause:** `Agent::change_record` repeats its swap in no order, and `Checkpoints::commit` starts again when another's commit has ended the `keeping` state. The node is frozen throughout.
- **Fix:** The closing of the block carries its checkpoint's *seniority*: the number of bits in the count of commits that it has seen pass. A senior one closes the block anew, which makes the others' commits fail.
  A junior one waits for that closing to end, for as long as a write would, and then shares it as before. So a dead caller holds nothing for good.
- **Cost:** Seniority takes the four unused bits of the record's byte of tries, so older records read as before. A senior caller's death can delay other checkpoints by a lease. With no competition nothing changes.
- **Considered, not built:**
  - A fair control lock in the library. A caller that is stopped while it holds it would stop all checkpoints, and losing it would fence the caller.
  - The same lock held by the node. Taken before `come_to_rest`, it is held while a section ends, which may be waiting for another process's checkpoint. It also needs new paths for a timeout, a repeated call, a lost lease and a restore.
  - Thawing between tries. Each try would have to wait for sections and flush again, or the checkpoint could hold half a section. That bounds the writes, but makes the loser slower, so that it could starve.
- **Test:** `CompetingCheckpoints.LetTheSlowerNodeWrite`, `CompetingCheckpoints.NoneOfMany*`, and the planted bug `checkpoints-in-no-order`. The first delays one node's flushes; plain competition among 19 simulated nodes stayed within the bound.

## Tried, and taken back: a checkpoint that another has overtaken is done

It counted as taken just before the winner, which has all its bytes. With 15 real nodes, the slowest write fell from 6.9 s to 0.22 s, and an independent test's 280 checked rounds found nothing.
The simulator did, in seed 7577642, one of 600,000. A process began a checkpoint of step 4 and was killed. The next took one of step 5, which the first overtook, and was told that it was saved.
A restore then gave step 4, with the bytes of step 5. A wrong step is worse than a late write. `CompetingCheckpoints.OneThatHasReturnedIsNotReplacedByADeadCallers` tells that story, and gives step 4 when the trick is planted again.
It needs both callers on one node, whose swap of the record is still being saved.
