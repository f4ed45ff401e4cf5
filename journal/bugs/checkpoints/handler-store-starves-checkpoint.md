# A signal handler's stores hung a checkpoint

**Found by** a tester of checkpoints.

**How it showed.** A rank had a protected variable, and a timer's handler that stored to the block. Its checkpoint never returned.

**Cause.** The frozen node asked the calling thread to check its copies. That thread was in the handler, whose store waited for the thaw. So the cut was repeated without end.

**Fix.** Once a check has been repeated, the thread puts its handlers off until the call ends. After a second repeat it does so in all later checkpoints.
Putting them off in every checkpoint is simpler, but a handler could then never call `fdsm_interrupt` to end one that waits for a lost host.

**Test.** `InAJob.test_a_signal_handler_that_keeps_storing_does_not_starve_a_checkpoint`.

**Cost.** Such a program's first checkpoint is cut three times, and takes one and a half leases longer.
