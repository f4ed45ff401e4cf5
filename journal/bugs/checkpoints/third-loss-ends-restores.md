# After one shard was lost, no other could be restored

**Found by** a reading of the promises against the manual.

**How it showed.** With three keepers of one shard forgotten, `fdsm_restore` waited for ever and `dump --restore` was refused. What was left could be copied only as it stood, in the middle of a step.

**Cause.** A restore, its flush and its announcement each waited for every shard.

**Fix.** They pass over a shard that has three forgotten keepers and has not moved. Nobody can read it again, so no mixture can be seen. `dump --salvage --restore` gives the rest of the checkpoint.
Keepers that merely run without their data may get it back, so there the restore fails with the cause.

The lost shard's own part cannot be had: a save is on three keepers, and those may be the three. The same holds for the job record, in the first shard, without which nothing says which
checkpoint was committed. Both take three lost disks, where two are promised.

**Tests.** `EndedShards.TheOthersCanBeRestored`, `test_what_they_leave_of_the_last_checkpoint_can_be_dumped`.

**Cost.** None.
