# Fortran threads got each other's lengths from `fdsm_message`

**Found by** an independent tester of the clients.

**How it showed.** About 20,000 of 12 million messages had a wrong length.

**Cause.** gfortran 12 keeps the length of a function's result in a static variable, if that length is deferred.

**Fix.** The results have a length that a pure function gives, so neither the module nor its callers have such a variable.

**Test.** `bindings.failures`.

**Cost.** None.
