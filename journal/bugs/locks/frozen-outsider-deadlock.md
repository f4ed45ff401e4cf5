# A job's checkpoint deadlocked with an outsider's section

**Found by** an independent test of the core.

**How it showed.** An outsider's write waited for the checkpoint, that for a rank's section on another node, and that for the outsider's lock.

**Cause.** Each node stopped all stores as soon as its own ranks held no lock.

**Fix.** In a job that has not restored, the nodes first meet to say that no rank holds one.

**Test.** `Gathering.AnOutsiderCanEndASection*`.

**Cost.** One more meeting in each checkpoint of such a job.

A second test showed the same deadlock for a nested lock on the outsider's second handle. A section is now the process's there too (`AnOutsidersSectionGetsANestedLockOnAnotherHandle`).
