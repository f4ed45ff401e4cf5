# A child's use of its parent's timer reached the guard's

**Found by** an independent tester of the library, from reading.

**How it showed.** In a child of `fork`, `timer_delete` of the parent's handle succeeded, and removed a timer of the pause guard.

**Cause.** A handle is the kernel's number for the timer, and each process counts from zero.

**Fix.** The guard passes over the numbers below 4,096 that the program has had. Such a call then fails, as it does without the library.

**Test.** `Threads.AChildThatDeletesItsParentsTimersIsStillParked`.

**Cost.** Two system calls in each child for each number that is passed over.
