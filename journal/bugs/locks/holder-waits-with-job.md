# An outsider that held a lock waited with a job for its silent host

**Found by** an independent tester of hangs.

**How it showed.** A rank's node was paused for 21 s. A process outside the job, on a healthy node, stood still for 9 to 10 s. So did its unlock of a second lock, whose keepers were all healthy.

**Cause.** The lock's shard was recalled, and its keepers waited for the silent host with the job's patience. The lock's lease ran out meanwhile. Only late calls and faults urged keepers, and only those of their own shard.

**Fix.** A node urges the keepers of each lock of an outsider whose lease has run out, whether or not a call is under way.

**Test.** `Patience.AndOneThatOnlyHoldsALockWhoseShardIsRecalled`, with the planted bug `holder-urges-nobody`.

**Cost.** The job then restarts where it would have waited, as for any other late outsider.
