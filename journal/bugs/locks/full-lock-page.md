# A full lock page refused free locks, and blamed innocent ones

**Found by** an independent test of the programs' calls. The second half was a known limit.

**How it showed.** A program that held 170 locks of one lock page waited for ever for another. And past 170 dead holders there, locks
whose holders had not died gave `FDSM_HOLDER_DIED`.

**Cause.** A table had to fit its page. It made room by moving dead holders to a small filter, and otherwise made the caller wait.

**Fix.** Entries beyond the page go in the same version's list of receipts, which has any length. A program's dead lock keeps its entry
until it is taken or the block is restored. Filters that are already stored are still honoured.

**Tests.** `LockPages.*`.

**Cost.** Each entry beyond the 170th adds 38 bytes to every save of that table.
