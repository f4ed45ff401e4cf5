# Under MPICH a paused node ended the job

- **Found by:** An independent tester of the clients, with MPICH 4.3.
- **How it showed:** `join --launcher` ended with 9, and did not launch again. 0.3.0 does so too.
- **Cause:** Where no `join` has lived to tell, the launcher's status decides. MPICH gives a kill as 9, and not as 137.
- **Fix:** Both count as a kill.
- **Test:** `launch.relaunch`, which failed before. With the real MPICH, the job then ran through seven pauses.
- **Cost:** Under MPICH, `MPI_Abort` with 9 is launched again, as it already was with -1. MPICH kills every `join` at an abort, so both leave the same record and status. Under Open MPI neither is.
