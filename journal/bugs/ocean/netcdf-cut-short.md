# The ocean accepted a NetCDF file that was cut short by a little

**Found by** an independent test of the bindings.

**How it showed.** With 200 bytes missing from the relief, the run ended with status 0 and another digest.

**Cause.** The check added up the variables, and left out the header, whose length the library does not give.

**Fix.** Each variable's last value is also read from a mapping of the file that goes on with bytes other than zero. If the two differ, it is cut short.

**Test.** `test_cut_short_by_less_than_its_header`.

**Cost.** None that shows.
