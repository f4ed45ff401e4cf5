# Checkpoints in the engine, and overlapped

**The problem.** A checkpoint was five to seven calls from the library, and the simulator had a second copy of them that had drifted. So no
seed ran the real one. And once pages are lent, waiting for the checkpoint's bytes is most of the ocean's step.

## Where the procedure runs

| design | verdict |
| --- | --- |
| In the library, with a thread of rank 0 for the late commit | The simulator would still need its own copy, and a rank that exits takes the commit with it |
| In the engine, as a list of stages | The shape of the old code, in which the order of events is hard to see |
| **In the engine, as coroutines that make calls like a program** | Chosen. `checkpoint/checkpoints.cpp` reads from top to bottom, and a timeout only stops the waiting |

Reports that a node's debts are paid use a second series of meetings, so the job's own barriers never wait behind them.

## Blocking checkpoints take no snapshots

One path for both kinds would copy every dirty page first. A blocking checkpoint would then need as much memory again as it saves, and fresh memory
costs 7 µs a page. So it saves pages in place, a window at a time, and only the overlapped kind makes debts of them.

## Pages with many writers

Each writer of a page owes its own version. A node that has made a later one tells the earlier makers once, at the checkpoint, and they skip
theirs. Telling them at each handoff would add a message to the path that matters most.

## Dumps

A dump used to hold the job inside a checkpoint. An overlapped checkpoint has no such moment. So the job record pins the last committed
checkpoint, keepers hold its versions, and the dump asks three keepers which those are. It also survives the job's restarts now.
The price is one more stored version of each page that is rewritten meanwhile.
