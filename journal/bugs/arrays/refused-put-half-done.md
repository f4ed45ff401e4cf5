# A put said that nothing had happened after writing a part

**Found by** an independent test of histories.

**How it showed.** A job restored during an outsider's put, which returned `FDSM_INVALID`.

**Cause.** Only one of the codes was changed to `FDSM_UNKNOWN`.

**Fix.** Any failure after an effect is.

**Test.** `test_a_put_that_is_refused_half_way_does_not_say_that_nothing_happened`.

**Cost.** None.
