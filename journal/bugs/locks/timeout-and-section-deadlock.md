# A checkpoint that timed out deadlocked with another thread's section

Status: replaced by [lock-waits-for-own-checkpoint.md](../../lock-waits-for-own-checkpoint.md).

**Found by** an independent test of the core.

**How it showed.** The section's next store waited for the checkpoint, that for the section, and each repeat of the call was refused.

**Cause.** A timeout held back all the process's stores. The check for locks took the other thread's for the caller's.

**Fix.** A process is held back only once its section has ended, and then begins no other. A repeated call is not checked for locks.

**Test.** `Gathering.ASectionThatBeganBeforeATimeout*`.

**Cost.** A page that is writable for the section's thread is so for all threads of its process, and a store to it shows no fault. While the section lasts, a store that the timed-out thread makes against the rules is part of the checkpoint.
Holding back the timeout until the section has ended would prevent that, but hangs a section that waits for the caller. It would also break the timeouts of programs that keep the rules. Holding only that thread's faults misses every page that the section has touched,
and waiting for the repeat still puts the store in. None of these has been built (`store-after-timeout-beside-section`).
