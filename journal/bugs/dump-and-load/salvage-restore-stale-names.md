# Salvage gave another array's bytes

- **Found by** an independent test of the operator's tools.
- **Showed as** the bytes of `b` from `dump --salvage --restore --array a`, with status 0, after a `load --replace` was killed
  and three keepers were lost.
- **Cause.** The array was looked up among the unfinished load's names, and the restore then brought back the old ones.
- **Fix.** Salvage looks it up as other dumps do, among the names that the restore will leave.
- **Test.** `test_going_back_from_a_load_salvages_the_array_that_had_the_name_before` in `tests/dump/test_losses.py`.
- **Cost.** None.
