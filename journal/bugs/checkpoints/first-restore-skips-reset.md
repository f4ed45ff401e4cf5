# A first restore without lending freed no locks, and let a write land in the job

**Found by** an independent test of clients' histories.

**How it showed.** A write that was being relayed was acknowledged after the job's step 0, and undone at its next restart. An outsider's lock stayed held.

**Cause.** That restore reset no shard, and waited for no other node's writes.

**Fix.** It flushes every node, and then always resets.

**Test.** `WholeBlock.AFirstRestoreFreesLocks*`, `WholeBlock.AWriteOnItsWay*`.

**Cost.** One reset of every shard, as a job that lends always had.
