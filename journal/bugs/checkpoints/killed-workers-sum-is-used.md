# A killed worker's values went into its rank's next sum

- **Found by:** an independent tester of the core.
- **How it showed:** A worker was killed inside `fdsm_allreduce`. Its rank then summed 1 + 1, and got 1001.
- **Cause:** The node took any like call of the rank for the repeat, and dropped its values.
- **Fix:** A seat keeps its values, and refuses another process that brings others. Refusing every other process was tried, but a rank may finish
  a call in which its child has timed out. The other ranks would still get the dead worker's values, so its death inside the call ends the attempt.
- **Test:** `InAJob.test_a_sum_that_a_worker_has_left_is_not_taken_for_the_ranks_next`.
- **Cost:** A copy of the values, for meetings that nodes hold.
