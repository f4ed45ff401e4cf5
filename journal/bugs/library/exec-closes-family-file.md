# After an exec the library closed its own family file

- **Found by:** a tester of the client library, with drawn trees of processes.
- **How it showed:** A process attached, called `exec`, attached again and started a worker of its family. The worker stored, and the node was killed. The parent's sync gave `FDSM_OK`.
- **Cause:** The search for the descriptor that the `exec` had kept found the one that the node had just offered. Two owners then closed one number, and with it went the process's mark.
  The mark is a POSIX lock, so each closing of an offer took it away: for a moment in an attach, and for good when the library only visited the node.
- **Fix:** Only a descriptor without `FD_CLOEXEC` can have come through an `exec`. The offer is received only by a member that has no descriptor of the file. Otherwise the kernel drops it unopened, which leaves the mark alone. See [who-is-told.md](../../who-is-told.md).
- **Test:** `client_families`, the two stories of an `exec`.
- **Cost:** None.
