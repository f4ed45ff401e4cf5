# An orderly stop dropped the stores of programs that had gone

**Found by** an independent test of the operator's tools.

**How it showed.** A program filled 128 MB and exited without detaching. `cluster down` on five hosts at once left nearly all of it zeros, with status 0. So did SIGTERM to its node alone.

**Cause.** Each `down` saved only its own host's stores. Idle hosts stopped at once, although they were the busy one's keepers, and the failure to save was ignored. A node that got a signal saved nothing.

**Fix.** `down` also waits until every running node has saved its stores, and exits with 1 if its own are lost. A node that is told to stop does the same, unless it is told twice or its launcher has seen to that.
A second test found that it must wait for the others too, and that `down` must first continue a paused node.

**Test.** `launch.stopping`.

**Cost.** One round to all nodes for each `down`, and half a lease if some node is away.
