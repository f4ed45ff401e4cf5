# An outsider's checkpoint overran its timeout

**Found by** a tester who reran old scripts.

**How it showed.** Beside a job of `fdsm join`, a timeout of 50 ms took an eighth of a lease.

**Cause.** The wait for a launcher's lock slept by itself, and saw neither the call's deadline nor an interrupt.

**Fix.** It sleeps through `Connection::pause`, which ends as a call would. The library's other sleeps are of 10 ms between two requests, or lie in steps that no timeout limits.

**Test.** `Presence.TheWaitForALaunchersLockEndsWithItsCall`.

**Cost.** None.
