# `cluster down` dropped the stores of a node that it could not attach to

Status: fixed. The reading of logs, which left a part open, is replaced by [verdicts.md](../../verdicts.md).

- **Found by:** An independent test of the operator's tools.
- **How it showed:** On running nodes of 0.2.0, or on a node whose socket had been removed, `down` exited with 0, and every unsynced store was gone.
- **Cause:** A failed attach counted as nothing to save. The node then got two signals, which tell it not to save by itself.
- **Fix:** Such a node gets one SIGTERM while the others still run, and its log says whether it saved. If it runs another program file, `down` first runs that file's
  `cluster down` through `/proc/PID/exe`, since 0.2.0's nodes do not save at a signal. It never runs another user's, and exits with 1 then.
  A node that has no socket and does not hear the signal is still starting, and has no stores.
- **Tests:** Those in `tests/launch/test_stopping.py` that remove a socket. Nodes of 0.2.0 were tried by hand.
- **Cost:** `down` waits up to 5 s longer for a node that is starting or hung.
- For nodes of 0.2.0, the result is that of 0.2.0's `down`, which does not report a loss.

## Bugs of that fix

An independent test found these.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Root's `down` ran an ordinary user's program as root | It trusted the owner of `/proc/PID/exe`, which is root if that user's process is not dumpable | All four of the process's user ids must be ours | `test_root_does_not_run_another_users_program_*` |
| Nodes of 0.2.0 that ran two copies of the program lost unsynced stores, with status 0 | They were stopped one copy at a time, and the first were keepers for the rest | The first such program is given all of them | By hand: this version's nodes wait for each other, and do not show it |
| A node with no socket, whose log could not be written, lost stores with status 0 | Only the log tells of that loss | None. A silent log is also what a node leaves that was already ending, or had only just begun | `down-without-socket-or-log` |
