# A job that was stopped in a rearrangement could not go on with other ranks

Status: replaced by [job-record-state-machine.md](../../job-record-state-machine.md).

- **Found by:** an independent test of the library and the bindings.
- **How it showed:** The job opened its tile before `fdsm_restore`. Resumed with another rank count, it was refused because the array
  "is being cut", and after that so was the first command.
- **Cause:** Only the very same job was expected to restore.
- **Tried:** Expecting a restore of any job with the same command, or the same program and rank count. A second test then showed that a
  command which never restores got tiles for a plain array, with status 0, so this was taken back. Only a restore itself proves that a job makes one.
- **Considered:** Giving the tile with its pages shut until the restore, as [an old view's](views-after-cells-move.md) are. A job that then made a checkpoint with no restore would replace
  the only whole copy of the cells, and one that fills its tile before the restore would be killed. It was not built.
- **Still open:** The refusal loses nothing, and `fdsm dump --restore` lifts it.
- **Test:** `cut-short-then-other-ranks`; `test_nor_does_another_command_that_follows_a_failed_one` keeps the attempt out.
