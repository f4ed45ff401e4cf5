# A job that was stopped in a rearrangement could not go on with other ranks

- **Found by:** an independent tester of the library and the bindings.
- **How it showed:** The job opened its tile before `fdsm_restore`. Resumed with another rank count, it was refused because the array
  "is being cut", and after that so was the first command.
- **Cause:** Only the very same job was expected to restore.
- **Fix:** So is one with the same command, or the same program and rank count, while the block is held.
- **Test:** `test_other_ranks_may_open_it_before_that_restore_too`.
- **Cost:** None.
