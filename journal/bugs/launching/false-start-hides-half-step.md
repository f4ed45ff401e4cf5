# After a false start, a dump gave a half-done step

**Found by** independent tests of the launcher and of the operator's tools.

**How it showed.** A job was stopped in a step, and resumed with a mistyped option. `fdsm dump` then succeeded, with cells of two steps.

**Cause.** The dump inferred the block's state from flags about the last command.

**Fix.** The record has `mid_step`, which only a restore, a checkpoint, an erasure or the restored job's finish clears.

**Test.** `test_another_command_does_not_hide*` of `job.unfinished`.

**Cost.** None.
