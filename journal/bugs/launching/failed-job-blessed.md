# A job that never restores ran again on its own changes after a load, a restore or an upgrade

**Found by** an independent test of the operator's tools.

**How it showed.** The same command was accepted, and added to its own sums, after a load of another array, after `dump --restore` to a checkpoint of its own, and after an upgrade from 0.2.0.

**Cause.** Any checkpoint or restore outside a job cleared the record's note of those changes, and an upgraded record never had it.

**Fix.** The record also says whether the checkpoint has those changes, and only a restore that undoes them clears the note. So does an image, or a partial load with `--as-is`; without a flag that is refused. An upgrade sets it for every unfinished job that had not restored.

**Test.** `test_a_checkpoint_does_not_let_*` and `test_a_restore_lets_such_a_job_*` of `job.unfinished`; `FirstFormat.AJobThatWasStoppedAndNeverRestored*`.

**Cost.** Such a job needs `--resume` after an upgrade even if it had changed nothing.
