# `dump --restore` copied a half-loaded block

**Found by** an independent test of the fixes to checkpoints.

**How it showed.** With a load started within 30 ms, the dump had pages of two files, and status 0.

**Cause.** The job record that it read after its restore was taken as the starting point unchecked, even if a load had begun by then.

**Fix.** That record must still be the one that the restore left.

**Test.** `test_a_dump_that_restores_never_copies_a_load_that_began_meanwhile`.

**Cost.** None.
