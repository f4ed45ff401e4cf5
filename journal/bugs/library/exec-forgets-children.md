# After an exec, a parent can confirm its child's undone stores

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** An independent test of recent fixes. 0.2.0 has both cases too.
- **How it showed:** A forked child stored and exited, its parent called `exec`, and another process restored. Parent and child used one node. Each case came 3 times of 3.
  - `detach-after-exec-skips-child`: The parent had attached before, and never mapped. Its detach succeeded. A sync in its place, or a detach with no `exec`, gave `FDSM_FENCED`.
  - `first-attach-after-exec`: The parent first attached after the `exec`. Its sync succeeded. With no `exec`, or an attach before it, that gave `FDSM_FENCED`.
- **Causes, from reading the code:** An `exec` loses `offspring::any()`, so the detach of a process that never mapped asks its node nothing.
  And `Kinship::relate` ties a name to a pid only when that image attaches, so in the second case the node cannot tell that the child's forebear is the caller.
- **Still open:** Both. No fix was built, and the suggestions are untested. For the first, the node would set `mapped_before_exec` if it has any account for the pid's earlier names.
  For the second, a child would pass its forebears' pids with their names.
- **Test:** Two in `tests/client/test_detach.py`, expected to fail.
