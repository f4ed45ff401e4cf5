# A wait on a negative word returned at once

**Found by** an independent tester of the library.

**How it showed.** A Fortran flag began at -1. A wait for 3 returned, and the rank read data that was not there.

**Cause.** Words are compared without a sign, and Fortran has only signed ones. So have `int64` arrays in the other languages.

**Fix.** Fortran's wait is signed, and so is any wait in the view of a plain `FDSM_INT64` array. The library looks at the word after the node's answer, and again every millisecond while it is negative.

**Test.** `bindings.failures` and `bindings.fortran`.

**Cost.** One more load for such a wait.
