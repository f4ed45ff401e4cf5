# The simulator saw two holders where there was one

Status: current.

At 009e1c2, seed 135455312557 reported that two nodes held a lock with no word that a holder was lost. The checker was wrong, and the lock was right.

| Time, s | Event |
| --- | --- |
| 0.753074 | Node 4 gets the lock. Its program is then paused |
| 1.040728 | Its read is answered. Later the node is cut off, and its lease ends |
| 3.591882 | Node 1 gets the lock, with `holder_died` |
| 3.592197 | Node 1's read is answered |
| 3.592199 | Node 4's thread wakes, and takes its old answer |
| 3.592213 | Node 1's thread takes its answer |

The checker dated a section from when its thread woke. So node 4 seemed to have taken the lock from node 1, and to have been told of no death.

A section now dates from the answer to its first access. The rule is the same: of two sections that overlap, the later must be told of a death.
