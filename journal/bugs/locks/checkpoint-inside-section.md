# A checkpoint was taken inside another thread's lock section

**Found by** an independent test of the core.

**How it showed.** A worker thread took a lock while its rank waited in `fdsm_checkpoint`. After a restart the section was half done, and the lock said nothing.

**Cause.** Locks were looked at only as the call came in.

**Fix.** A node waits until its ranks hold none before it holds their stores back. After that it hands back a lock that would begin a section
([checkpoint-nested-locks.md](checkpoint-nested-locks.md)).

**Test.** `Gathering.ACheckpointWaitsForASection*`.

**Cost.** A section that itself waits for the checkpoint now waits for ever.
The node cannot tell it from a section that is slow or paused, and no cure has been found that harms no other program. To put the lock off from the call on hangs a rank that needs the section in order to come.
To cut the section lets a restore bring back half of it. To refuse the checkpoint after some time fails a job for a pause.
