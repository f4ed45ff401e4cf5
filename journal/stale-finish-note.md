# A job from a backup "finished" without running

- **Found by** an independent tester of the operator's tools.
- **Showed as** "finished" and status 0 from `fdsm run`, although no rank had run. The folder had been put back from a backup, and
  the other hosts' nodes died while this host waited for their launchers.
- **Cause.** The note beside the key that tells a late host of a finish names the run by its number, which comes again after a
  backup. It was removed only when ranks started.
- **Fix.** A launcher that joins an active run removes a note that says that this run has finished.
- **Test.** `test_a_finish_is_forgotten_when_a_backup_has_that_run_again` in `tests/launch/test_moves.py`.
- **Cost.** None.
- **Still open.** A tester of this change delayed the reading of the note by 25 s. The run finished meanwhile, and the launcher removed the true note, since its job record was older.
  Reading the note before the record should mend that. It has no test.
