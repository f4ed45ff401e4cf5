# A checkpoint and a lock's section waited for each other

- **Found by:** the developers. An independent tester showed it under load.
- **How it showed:** A job hung with no fault: a rank's helper thread needed a lock before another rank could come, or a child waited inside a section
  for the checkpoint's end.
- **Cause:** The caller's process got no lock until the end, and the checkpoint waited for sections without bound.
- **Fix:** After 24 leases in one call, the process's sections count like those of the rank's other processes. A section that has slept in one wait
  for twelve leases refuses the call in all ranks. A bound on all sections was rejected, since a long one is promised to be waited for. So one that
  waits outside the library, as on a pipe, still hangs. A look in `/proc` for a read of a pipe that the caller can write to was built, and undone.
  It missed sockets and semaphores, and refused a working section beside a thread that idled on a pipe.
  The 24 leases were eight at first, with which the simulator's tests of sections pass too. A section that is let in becomes a part of the checkpoint, so
  the longer wait keeps more of them out while another rank is only slow.
- **Test:** `Gathering.ASectionOfTheCallersOwnProcessIsLetIn*`, `Gathering.ASectionThatWorksIsWaitedFor*`. `section-awaits-checkpoint` is expected to fail.
- **Cost:** A section that would have woken later than that refuses a checkpoint.
