# A memory checkpoint with one holder counted as copied

**Found by** a tester of pages, and a reviewer.

**How it showed.** After a rack's loss a node offered its portion to three dead hosts, and gave up with one holder. The loss of two more hosts took the job back to its synced checkpoint.

**Cause.** Holders were chosen without regard to silence, only two were replaced, and one finished transfer was enough. A holder that restarted half way counted too.

**Fix.** `copied` means two holders, each with every piece in one incarnation. Silent hosts come last, and the search goes on until two have answered or none is left. Anything less is logged, and the next checkpoint is synced.

**Test.** `MemoryCheckpoints.HoldersAreSought*`, `OneWithASingleHolder*` and `AHolderThatRestartsHalfWay*`.

**Cost.** None without a fault. No message has changed.
