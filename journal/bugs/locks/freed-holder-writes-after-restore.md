# A holder whose lock a restore had freed went on writing

**Found by** an independent test of the core.

**How it showed.** With the link to the lock's steward cut, a holder had some 90 writes acknowledged in the restored block, inside the next holder's section.

**Cause.** A holder goes on under its old lease until the steward answers its reclaim. A restore empties the lock table, so the steward gave the lock away at once.

**Fix.** A node that uses any shard with a later restore than a lock was granted under fences the holder, before it serves a page there.

**Test.** `WholeBlock.AHolderThatHasNotHeardOfItsLocksEnd*`.

**Cost.** None.
