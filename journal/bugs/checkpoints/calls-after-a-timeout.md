# A collective call that had timed out left state that other calls misread

- **Found by:** an independent tester of checkpoints and timeouts.
- **How it showed:** A sum that had stopped between two pieces outlived a restore, and the next sum skipped its first pieces. `fdsm_checkpoint_wait`
  confirmed a start that had timed out. The next checkpoint hung in its copies. Outside a job, a repeated checkpoint saved the old variables.
- **Cause:** Each kind of call kept its own progress in the handle, and the library guessed whether the node would go on with a checkpoint.
- **Fix:** A rank's process has one `OpenCall`, which every collective call checks before it does anything. Outside a job a repeat always prepares,
  and the node begins anew if that has stored.
- **Test:** `InAJob.test_other_calls_are_refused_before_they_do_anything`, `test_a_sum_that_stops_between_two_pieces_is_open_too`,
  `Alone.test_a_repeated_checkpoint_has_the_variables_of_the_repeat`.
- **Cost:** Two uncontended mutexes for each collective call. Outside a job, a repeat runs the program's functions again. A second thread's checkpoint
  is refused, where it used to queue.
