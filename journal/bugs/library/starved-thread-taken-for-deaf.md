# The guard took a starved thread for one that blocks its signal

- **Found by:** independent tests of load and of the library.
- **How it showed:** On a crowded core a rank was killed with no fault. A healthy program's `usleep` failed with
  `EINTR`.
- **Cause:** A thread counted as deaf if the signal was blocked and pending at one look. That also holds inside
  `pthread_create` and the guard's own handler, for as long as the thread gets no processor. The probe that made it
  pending could arrive after the thread had gone to sleep.
- **Fix:** The library marks its own blocking. Any other thread must run for 20 ms, or sleep for 50, with the signal
  blocked before it is probed, and as long again before it counts. Threads are also heard when the node stalls, which
  leaves only a pause of program and node together before the next scan.
- **Test:** `Threads.OneThatGetsNoProcessorWithItsSignalsBlockedIsNotTakenForDeaf`,
  `Threads.OneThatHasJustBlockedTheSignalEndsItsProcessWhenTheNodeStalls`.
- **Cost:** None.
