# A host that a checkpoint's taker did not list wrote into that checkpoint

**Found by** an independent test of the operator's tools.

**How it showed.** `cluster add` had reached all hosts but one. A checkpoint taken there returned, a program on the new host wrote, and a restore kept that write.
A forgotten host that came back with its old list started, joined and did the same.

**Cause.** A checkpoint is announced to the hosts of its taker's list, less the lost. Nothing refused a lost host.

**Fix.** Each batch carries a digest of its sender's list. If any differs, the announcement waits for the keepers and a lease, as for a silent node.
Batches from a lost host are dropped, and the answer tells it to stop.

**Test.** `Spread.ReachesAWriterThatOnlyTheOthersHaveBeenToldOf`, `Spread.AForgottenHostThatComesBackWithItsOldListWritesNothing`.

**Cost.** Five bytes in each batch. While lists differ, a checkpoint outside a job that restores takes a lease longer.
