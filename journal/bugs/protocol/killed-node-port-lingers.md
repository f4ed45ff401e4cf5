# A node that was started right after a kill found its own port taken

**Found by** restarting a full 64G block.

**How it showed.** `fdsm cluster up`, 0.2 s after `kill -9`, failed with "the port is taken by another process".

**Cause.** The kernel frees a dying process's lock at once, and its sockets only among its other files, after gigabytes of memory.

**Fix.** A node that finds the pid file of a killed one tries its ports for up to 5 s.

**Test.** `Command.ANodeThatWasKilledStartsAgainThoughItsPortIsFreedAMomentAfterItsLock`.

**Cost.** After a crash, a port that a stranger really has is reported 5 s later.
