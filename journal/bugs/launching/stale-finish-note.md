# A job from a backup "finished" without running

- **Found by** an independent test of the operator's tools.
- **Showed as** "finished" and status 0 from `fdsm run`, although no rank had run. The folder had been put back from a backup, and
  the other hosts' nodes died while this host waited for their launchers.
- **Cause.** The note beside the key that tells a late host of a finish names the run by its number, which comes again after a
  backup. It was removed only when ranks started.
- **Fix.** A launcher that joins an active run removes a note that says that this run has finished.
- **Test.** `test_a_finish_is_forgotten_when_a_backup_has_that_run_again` in `tests/launch/test_moves.py`.
- **Cost.** None.

## A launcher that was held up removed a true note

- **Found by** an independent test of that fix, who delayed the reading of the note by 25 s.
- **Showed as** a host that waited until it gave up, although the job had finished meanwhile.
- **Cause.** The launcher judged the note by a job record that was older than the note. The removal at the start of the ranks did the same.
- **Fix.** In both places, a launcher that finds a note reads the record again, and removes the note only if a run is still active.
- **Test.** `launch.elsewhere`: `test_so_is_one_that_is_held_up_as_it_joins_until_the_others_have_gone`.
- **Cost.** One more read of the record where there is a note.
