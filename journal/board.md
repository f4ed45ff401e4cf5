# Ranks of one machine meet on a board

Status: current, but for the ocean: see [direct-strips.md](direct-strips.md), and for several machines: see [rank-sockets.md](rank-sockets.md).

## The problem

A real model makes 660 sums a step, and each took 15 to 20 times MPI's time. Even a node that does nothing else needs 7.3 µs on 8 ranks, four times MPI's, since rank and node must change places twice.
Ranks that sum among themselves need 1.3. Loads are linearizable with no barrier, so a node needs to hear of a meeting only for its guesses, and for mistakes.

## Options

| option | verdict |
| --- | --- |
| Only the nodes share a board | Keeps both switches |
| Every meeting is decided on the board, and nodes are told beside it | Timeouts, exits, differing calls and status would all need a second home |
| One counter with a flag that closes it | Each arrival waits for the line, and a slow rank cannot tell what became of its meeting once the board has reopened |
| **A stamp for each rank, which goes once to "come" or "barred"** | Chosen. All read the same stamps, so all pass or all go to their nodes. Anybody may bar an absent rank, so nobody waits for more than 20 ms |

The memory is a System V segment of rank 0's. A file would outlive a kill, and a descriptor would have to pass through the nodes. Its name comes back with each answer from a node, with a serial that numbers the next meetings.

A meeting that is hidden from a node can cost a whole exchange of faults. So a call site goes to the board only after three times with no fault, request or change of a page, from the call before it to the call after.
If work follows after all, it must be quiet for twice as long as it was, unless the run has already saved a thousand meetings. A rank that waits in vain twice within 64 meetings stays away for 64 calls, and then for twice as many each time.

## What a node had done unnoticed

| first version | seen | now |
| --- | --- | --- |
| Each rank added in its program's floating-point mode | From the fifth call on, a rank that rounded upwards had other bits than the rest. Flushing to zero made small sums 0, and a trap on overflow was a crash | The default mode is set for the sum |
| Only a fence stopped the meetings | A rank passed a million sums in the 9 s that its node was stopped, and its attempt was lost | A rank whose deadline has passed goes to its node |
| Only a barrier, sum or broadcast that had timed out kept the next call off the board | A barrier passed although a first `fdsm_step` was unfinished | Every other meeting does so too |
| A call site that had been quiet five times counted as proof that all ranks had the board | With one rank of five in another IPC namespace, each call took 20 ms | Only 64 meetings that have passed there count. The backoff is for all sites at once: with one for each, attempts of under a second reached no checkpoint |
| A child of `fork` kept the segment | It could write there even as another user | It is kept from children, as the channel is |

## Gain

Medians in µs, single runs on a machine whose other cores were busy.

| ranks | sum | barrier | sum through the nodes | MPI's sum |
| --- | --- | --- | --- | --- |
| 5 | 0.68 | 0.60 | | |
| 8 | 0.70 | 0.55 | 27 | 1.9 |
| 16 | 1.1 | 0.89 | 32 | 2.5 |
| 16 on 5 nodes | 1.2 | 1.0 | | |
| 32 on 16 cores | 21 | 19 | | |

On 8 ranks a sum took a mean of 1.3 µs from Fortran. From Python it took 36 and a barrier 12, although all but nine of 60,000 were on the board, so that time is the binding's. A sum of 1 MB took 4.8 ms, against 4.9 before.

The ocean gained nothing until [ranks passed its strips too](direct-strips.md). The board does not help the first sum after an exchange, a call with more than 2 KB, or a job on several machines.
