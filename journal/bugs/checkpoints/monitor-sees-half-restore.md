# A locked reader outside the job saw a half-restored block

**Found by** an independent test of the core.

**How it showed.** With pauses of 50 ms, a monitor read 16 words under the job's lock while the job restored. They differed, and every call succeeded.

**Cause.** Shards are put back one by one. Only a restore outside a job put sections off, and fenced earlier holders at the first restored shard.

**Fix.** The era says which restore all shards have run. Outsiders' locks wait until that is the last one, and earlier holders are fenced as for any restore.

**Test.** `Gathering.NoOutsidersSectionBegins*`, `Gathering.AnOutsiderThatHasNotHeard*`.

**Cost.** Four bytes in each batch. A lock finishes the restore of a job that has failed in it, after a lease (seed 6796).
