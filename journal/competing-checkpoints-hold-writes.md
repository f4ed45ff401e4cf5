# Competing checkpoints outside a job held up their nodes' writes

- **Found by:** An independent tester of the core's locks and writes.
- **How it showed:** With one process on each node checkpointing back to back, a write on such a node waited up to 0.5 s with 5 nodes, 2.6 s with 11 and 10.7 s with 23. With 1 s between the calls of 23 it was 1.2 s. No answer was wrong.
- **Cause:** `Agent::change_record` repeats its swap in no order, and `Checkpoints::commit` starts again when another's commit has ended the `keeping` state. The node is frozen throughout.
- **Fix:** A checkpoint that finds another committed since it found the block closed is done. Its node was frozen and its stores were saved all that time, so the other has all that it would have had,
  and it counts as taken just before that one. It starts again as before if a restore or a job came between, or if its call has timed out, since the other may have ended before the repeat.
  A checkpoint also no longer swaps a record that it has not changed, which only made the others' swaps fail.
- **Considered, not built:**
  - A fair control lock in the library. A caller that is stopped while it holds it would stop all checkpoints, and losing it would fence the caller.
  - The same lock held by the node. Taken before `come_to_rest`, it is held while a section ends, which may be waiting for another process's checkpoint. It also needs new paths for a timeout, a repeated call, a lost lease and a restore.
  - Thawing between tries. Each try would have to wait for sections and flush again, or the checkpoint could hold half a section. That bounds the writes, but makes the loser slower, so that it could starve.
- **Test:** `CompetingCheckpoints.LetTheSlowerNodeWrite` fails without the fix. `CompetingCheckpoints.OneThatIsOvertaken*` checks the step and the bytes that a restore then gives.
  `WholeBlock.NorDoCheckpointsThatWereInEachOthersWay` needs a checkpoint that starts again, so its call now times out once first.
  With 15 real nodes checkpointing back to back, the slowest write fell from 6.9 s to 0.22 s.
- **Cost:** None. Of two checkpoints that overlap, the one that returns later need not be the one whose step a restore gives, as before.
