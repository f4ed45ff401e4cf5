# The pause guard failed open in two ways

**Found by** an independent tester of the library. The second way was on record as a limit.

**How it showed.** A program that ignored all real-time signals through `syscall()` loaded an old value after a pause of its node. So did most of 300 threads from raw calls, after a pause of program and node. Status 0, and no message.

**Cause.** Nothing looked at the action of signal 33 after the first time. And a thread that found no spare timer left simply ran on.

**Fix.** `syscall()` leaves that signal's action alone. The guard also reads it twenty times a lease, and sets its killing timer while it is not its own.
There are twice as many spares. The thread that takes the 65th kills the process, and the rest hold other threads back until that has happened.

**What a run of the older cases found.** With 192 ordinary threads a rank on one core, a rank was killed with no fault. Threads that had a timer, or were about to make one, took spares too and were counted. Only unseen threads count now, and any other passes its spare on.

**Not chosen.** A last spare with a fatal signal would be exact only for a stopped process. In a running one the kernel acts on it as it is sent, so every stall of the node would kill.

**Not covered.** The margin is 64 threads that have taken a spare, and have all lost their processor before their next few instructions. A raw change of the action just before a pause is like a raw block of the signal.

**Test.** `Threads/OddThreads.*/ignoring`, `Threads.AProcessThatIgnoresTheSignalUnseen*`, `Threads.HundredsThatLibc*` and `Threads.NoneOfHundredsLoadsAStaleValue`.

**Cost.** 128 more timers for a process that maps, which are moved twenty times a lease.
