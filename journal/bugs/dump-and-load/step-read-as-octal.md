# `load --step 0100` gave step 64

**Found by** an independent test of the operator's tools.

**How it showed.** A step from a padded file name made the job repeat 36 steps.

**Cause.** The parser reads a leading zero as octal, and cuts a number that is too large.

**Fix.** The step is read as decimal, and refused if it does not fit.

**Test.** `test_a_step_is_decimal`.

**Cost.** None.
