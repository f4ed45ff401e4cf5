# Low limits made a launcher wait or crash

- **Found by:** An independent tester of guards and limits.
- **How it showed:** Under `ulimit -f 100000` or `-n 36`, `fdsm run` waited for its own nodes, and only their logs had the cause. Under `ulimit -s 128` it ended with 139 and no message.
- **Cause:** A node started although it could admit no program. The launcher's stack was not checked.
- **Fix:** Each is refused at the start, with the limit named.
- **Test:** `launch.limits`. All three failed before.
- **Cost:** None.
