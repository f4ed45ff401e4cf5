# A program was killed after its `exec`

- **Found by:** an independent test of pages.
- **How it showed:** While a monitor read `/proc/PID/smaps_rollup`, the new program got `SIGKILL` for having closed the
  library's descriptors.
- **Cause:** The node told `exec` from a closed socket by whether the old memory still had users, and the monitor was
  one.
- **Fix:** The node fences the handle and keeps guarding that memory until it has gone. The library ends a process that
  has really closed its descriptors.
- **Test:** `Handles.AProgramIsNotEndedAfterExecWhileItsOldMemoryLingers`.
- **Cost:** None.
