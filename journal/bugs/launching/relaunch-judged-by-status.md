# `join --launcher` judged by the launcher's status

- **Found by:** Independent testers of the launcher and of MPI models.
- **How it showed:** A launch that was killed whole, behind a script that dropped its status, gave 0. A kill inside `MPI_Init`, or of an MPI daemon, ended the job. A failed assertion was run eleven times.
  A signal to stop was lost between two launches. Dead nodes of its host stayed down while any other ran.
- **Cause:** It read mpirun's status, and looked for the word "lost" in a message. It passed the signal to mpirun and forgot it.
- **Fix:** Each `join` records what it blames: its program, a loss, or another rank. The gravest stands, whichever comes first. A rank that fails after its `join` has lost its parent, MPI's daemon, counts as lost. Status 0 needs the record's word.
  The signal is kept, and goes into the record. Each dead node is started again.
  The status still decides if no `join` has lived to tell: after `MPI_Abort` they may all be killed, just as when a daemon is lost.
- **Test:** `launch.relaunch`.
- **Cost:** The record has a new field.
