# A load excluded nobody, and one that was cut short left a part

**Found by** an independent test of the operator's tools. That a part stayed in the block was a known issue.

**How it showed.** Two loads at once both reported a checkpoint, which held parts of both files. A job that started during a load had its
writes overwritten. After a killed load, a dump gave half of each file with status 0, and a load of another array took that into its checkpoint.

**Cause.** A load read the job record once before and once after, and nothing said meanwhile that it was at work.

**Fix.** A load holds a lock, and puts the block into the state `loading` with one compare-and-write that also rechecks what it planned on. Its
checkpoint ends that state. The record notes which range it writes, so only a load that covers the same range can finish it. A restore under
the lock goes back instead. Nodes refuse the lock's holder any write outside that state, so a load stops if `--fresh` takes the block from it.
Its checkpoint is bound to that very state, or a node that woke from a pause would commit it after the load had been undone.

**Tests.** `tests/dump/test_whole_loads.py`, which stops a load at a chosen read, and at each of its waits in turn, and `tests/protocol/late_load_test.cpp`.

**Cost.** Other programs cannot write during a load, and one that stores is ended. One that attaches meanwhile cannot read. Loads of two arrays take turns. After a load that was cut
short, a job is refused until the load is repeated or undone. A partial load without `--step` looks for later writes twice.
