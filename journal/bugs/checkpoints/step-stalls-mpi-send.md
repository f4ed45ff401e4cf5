# `fdsm_step` hung a program that had an MPI send under way

- **Found by:** an independent tester who ported MPI and coarray models.
- **How it showed:** A rank passed 1 MB by `MPI_Bsend`, and waited in `fdsm_step` for the receiver, which waited for the message.
- **Cause:** MPI moves a long message only inside its sender's MPI calls.
- **Fix:** After 20 ms, a wait for other ranks calls `PMPI_Iprobe` of the loaded MPI, if this is its main thread and the thread level allows that.
  At first a checkpoint's later calls did so too. An independent tester showed that a message into the frozen block then hangs the job.
- **Test:** `Relaunch.test_a_rank_that_waits_in_a_step_lets_its_buffered_send_go_on`, with Open MPI.
- **Cost:** Such a wait wakes 5,000 times a second.
