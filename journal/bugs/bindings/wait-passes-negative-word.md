# A wait on a negative word returned at once

**Found by** an independent tester of the library.

**How it showed.** A Fortran flag began at -1. A wait for 3 returned, and the rank read data that was not there.

**Cause.** Words are compared without a sign, and Fortran has only signed ones. So have `int64` arrays in the other languages.

**Fix.** Fortran's wait is signed, and so is any wait in the view of a plain `FDSM_INT64` array. The library looks at the word after the node's answer, and again every millisecond while it is negative.

**What a reader of the fix found.** It took any word from zero up for the end, so one that went from -1 to 0 between the two looks ended a wait for 5. The second look now compares with the value. Since then [the node compares](signed-wait-unseen-by-node.md).

**Test.** `bindings.failures` and `bindings.fortran`.

**Cost.** One more load for such a wait.
