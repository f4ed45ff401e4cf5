# A node's reason for ending a rank was overwritten

- **Found by** an independent test of the library.
- **Showed as** half a line in the log of a job that ran under `> log 2>&1`.
- **Cause.** The node appended through a descriptor of its own, so the shared offset stayed behind.
- **Fix.** For a file it borrows the process's descriptor with `pidfd_getfd`. Where the system refuses that, it appends as before.
- **Test.** `ProcessHandle.LaterLinesInTheSameFileLeaveTheLastWords`.
- **Cost.** None.
