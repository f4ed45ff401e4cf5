# The library closed and wrote files that had taken its descriptors' numbers

- **Found by:** a tester of the client library.
- **How it showed:** A tiled job's rank closed the descriptors that were newer than its set-up, and opened files for its results. Two of those lost their lines, and the job ended with 0.
- **Cause:** `Unmapper` opened a pidfd at its first use and kept it unmarked. It closed that number when a call on it failed, and at the detach. The node's token and the undo files' descriptors had no mark either.
- **Fix:** `Unmapper` names the process by `PIDFD_SELF`, and has no descriptor. The others are a `KeptFd`, which is empty once its number is the program's. An undo file is then opened again, as it is for a program with few descriptors to spare.
- **Test:** `client_later_descriptors`, and `Descriptors.NorIsAFileClosedThatHasTakenAnyOneOfThem`.
- **Cost:** Linux 6.13 and 6.14 unmap one run in a call, as earlier ones do. Each use of an undo file's descriptor takes an `fstat`.
