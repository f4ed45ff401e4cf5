# A machine whose clock stands still can read stale values

Status: narrowed by [stopped-clock.md](../../stopped-clock.md). The rest is open, as `clock-stands-still`.

- **Found by:** the project's own review of leases.
- **How it showed:** A virtual machine is frozen with its clock, another node rewrites a page, and the first load after
  the thaw gives the old bytes.
- **Cause:** Others go on once the frozen node's lease has run out by their clocks. By its own, no time has passed.
- **Fix:** None is possible while a load is a plain instruction. Such a machine is in the very state that it would be in
  had it never stopped, so it does the same. The others could only wait for it for ever, and then any failure would stop
  the cluster. A suspend that the kernel knows of is counted already, by `CLOCK_BOOTTIME`.
- **Test:** `Fencing.ReaderWhoseClockStoodStillNeverLoadsAnOldValue`, which is expected to fail.
- **Cost:** None.
