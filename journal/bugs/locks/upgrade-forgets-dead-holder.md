# After an upgrade, the first restore forgot a holder that had died under 0.2.0

Status: fixed. The part that was open is replaced by [locks-in-doubt.md](../../locks-in-doubt.md).

**Found by** an independent test of upgrades.

**How it showed.** Under 0.2.0 a process died in a lock section. After the upgrade came a checkpoint and a restore, or a first restore. The next `fdsm_lock` gave `FDSM_OK`, with half of the section in the block.

**Cause.** A lock table that 0.2.0 saved has no interval, and every restore dropped it, although it is older than any checkpoint that was taken since.

**Fix.** A restore keeps such a table if its checkpoint has a count of the block's changes. Every new checkpoint has one, since a job, a restore or the checkpoint itself has closed the block by then, and none of 0.2.0 has.
The table's holders ended with the upgrade, so each gives `FDSM_HOLDER_DIED`.

**Test.** `test_a_dead_holder_*` in `job.released`, on a folder that 0.2.0 wrote. It failed before.

**Cost.** None.

**Still open** (`released-checkpoint-hides-dead-holder`): where the checkpoint is 0.2.0's too, nothing says whether a holder came before it or after it. The table is dropped, as 0.2.0 documented.
Keeping it would give a needless death to each job that was stopped inside a lock section and resumes after the upgrade, and at every restart, so a program with no repair could never resume.
Deaths that 0.2.0 squeezed into a full table's 128 bits are still cleared by a restore, once the table has been saved again. Nothing else clears them.
