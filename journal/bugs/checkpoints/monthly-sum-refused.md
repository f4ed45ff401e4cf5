# A sum that was protected anew for each month refused the restart

- **Found by:** an independent tester of the changes since the release.
- **How it showed:** A program with checkpoints of its own, and no `fdsm_step`, passed undisturbed. After a kill it was refused if a month ended before
  the next checkpoint. The release gives the right result.
- **Cause:** The restart protects the name, changes the value, ends the protection and begins it anew with the same first values, all with no step. So does
  one that [passes through a finished phase](short-phase-drops-restored-variable.md) and divides its sum in place, which has then used up a later phase's value.
- **Fix:** At first none, since the two have [the same calls](../../programs-that-look-alike.md#refusals-that-stay). Letting a changed value pass would give the second a
  wrong answer with status 0. Now the program [says where a new sum begins](../../one-value-for-each-name.md), or is refused in its first month.
- **Test:** `Names.test_a_sum_that_begins_anew_before_a_restarts_first_checkpoint`.
