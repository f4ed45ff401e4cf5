# A checkpoint that had timed out kept its node from writing

- **Found by:** An independent test of the core.
- **How it showed:** With three keepers of an unused shard down, a checkpoint outside a job timed out. Other processes' writes on that node
  still waited 15 s later.
- **Cause:** The node went on with the checkpoint, and held back its stores until the end.
- **Fix:** One that nobody has waited for during a lease and a half is dropped, as if its caller had gone.
- **Test:** `GivenUp.ACheckpointThatCannotEndDoesNotHoldUpItsNode`.
- **Cost:** A caller that stays away that long begins again.
