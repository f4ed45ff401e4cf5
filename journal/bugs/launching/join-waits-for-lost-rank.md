# Under `join`, ranks waited for ever for one that was gone

- **Found by:** An independent test of the launcher.
- **How it showed:** With `srun` and no `-K`, a rank that was killed, lost its node or exited early left the others in their next
  collective call, despite `--give-up-after`.
- **Cause:** Nobody watched the ranks' locks, and no stand-in took a finished rank's place.
- **Fix:** Each `join` waits for the next one's lock, ends the job if that rank was not done, ends its own rank when the job ends,
  and starts a stand-in. It then stays for the job's status. That was first tried under Open MPI too, and hung: `mpirun` sees a
  missing `MPI_Finalize` only when its child exits. There `join` leaves the stand-in behind and exits. After a signal, ranks wait
  for each other before one closes the job.
- **Test:** `launch.join` and `launch.mpi`.
- **Cost:** A second connection and a thread for each rank.
