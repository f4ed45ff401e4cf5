# A restore's lookup that timed out hung a later checkpoint

**Found by** a tester of checkpoints.

**How it showed.** A job with no variables stored after a checkpoint had timed out, and hung.

**Cause.** The restore took any failure of its look for saved variables as a yes. Every later checkpoint then needed the rank's copies.

**Fix.** The answer stays unknown, and is asked for again before the next checkpoint begins.

**Test.** `InAJob.test_a_restore_that_barely_met_its_timeout_leaves_later_checkpoints_needing_no_repeat`.

**Cost.** One read, after such a restore.
