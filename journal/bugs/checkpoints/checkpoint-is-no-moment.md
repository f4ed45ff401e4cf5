# A checkpoint beside other writers held a state that the block never had

**Found by** an independent test of the core.

**How it showed.** A process stored each number to one page and then to another, while a process on another node took a checkpoint. After a restore the second page was
ahead of the first, in 9 of 10 tries, with no fault.

**Cause.** Only the takers' nodes held back their stores. The others saved theirs once and went on, and whatever they saved before they heard of the commit was in the checkpoint too.

**Fix.** The taker first puts the block in the state `keeping`, in which every node's writes wait. It flushes, and commits only if that state has lasted.
A waiting node calls it off after a lease, so a dead taker costs no more than any failure. The record counts the tries, and each is waited for twice as long, so a slow one gets through.

**Test.** `WholeBlock.ALoneCheckpointIsOneMoment*`, `WholeBlock.SoIsThatOfAJob*`, `WholeBlock.AWriteWaitsWithinTheBound*`, `WholeBlock.ACheckpointThatTakesManyLeases*`.

**Cost.** One more change of the job record, and other processes' writes wait for the flush. A job that has restored pays nothing.

The same gap let a store made during a checkpoint go unnoted, so that a job that had been given up resumed and undid it.

A second test found writes waiting up to 10 s after competing checkpoints were interrupted. A try now counts only if no other was committed meanwhile, and the wait counts from when the node
heard of the state (`WholeBlock.NorDoCheckpoints*`, `WholeBlock.AWriteLongAfter*`).
