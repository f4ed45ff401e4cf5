# A barrier in the block counted dead threads after a restore

**Found by** an independent tester of the library.

**How it showed.** A helper thread waited at a `pthread_barrier_t` during each checkpoint. After one kill the barrier opened early, and the job ended with 0 and a sum of 59 for 55.

**Cause.** The checkpoint held that thread's arrival. A condition's count of waiters had the same fault, which hung its destruction, or lost a signal for a thread that waited through a restore.

**Fix.** Such counts carry the name of the last restore, and hold only until the next. A thread that still waits at a barrier then comes again. One that waits on a condition wakes, as POSIX allows.

**What a tester of the fix found.** A restore of over 32,768 rounds looked like a step forward, and a waiter passed alone. Only the very next round counts now, and the first round has a random number.

**Test.** `client_block_objects`: a restart, and a restore while the helper waits.

**Cost.** None to speak of. Barriers and conditions in older checkpoints keep their sizes and clocks.
