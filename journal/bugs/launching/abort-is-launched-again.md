# `join --launcher` repeated an `MPI_Abort`

**Found by** an earlier test of relaunching, and listed as a known issue.

**How it showed.** An abort with the code 0 or 137, or under MPICH 9 or any over 128, was launched again up to `--max-restarts` times.

**Cause.** MPI kills every `join`, so none recorded a cause. The launcher's status alone was left, and those are also the statuses of a loss.

**Fix.** The library stands in front of `PMPI_Abort` from its loading, so also before the attach, and records the program's blame. It does not end the run, since the nodes would then kill the rank before its last words are out. A loss that a `join` records still counts for more, since a survivor may abort because its peer has died. The rank's own exit with 137 is then no such loss.

**Test.** `launch.aborts` and `launch.aborts.mpich`, which replace the test that was expected to fail.

**Cost.** An abort waits for one change of the job record, and for at most 5 s at each of three calls if its node does not answer. The record's format is unchanged.
