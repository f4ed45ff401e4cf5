# A restore brought back half of a lock section, and freed its lock with no word

**Found by** the project's own review, and in its general form by an independent test of the core.

**How it showed.** A process was inside a section, or had died there, when another took a checkpoint. After a restore the next holder got `FDSM_OK` and half of the section.

**Cause.** A restore dropped the lock tables.

**Fix.** Programs' lock tables have intervals, so a restore brings back the checkpoint's. A table names the shard's last restore, and a steward that loads an older one frees its locks, as dead holders'.
Locks that were granted while a job that restores ran are freed with no word: its checkpoints cut no section, and an overlapped one would take a later holder for an earlier one.
Keeping the tables at a first restore only was dropped, since the next restore to step 0 would lose the news again. Waiting for other processes' sections was dropped, since a paused holder keeps its lock for ever.

**Test.** `Gathering.AFirstRestoreThatKeeps*`, `Gathering.ARestoreReportsTheSections*`, `Gathering.AFirstRestoreReportsNoDeath*`.

**Cost.** Keepers hold a second version of a lock page. A holder that only read is reported too.
