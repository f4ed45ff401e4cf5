# Calls of many requests outlasted their timeouts, and lost interrupts

**Found by** independent tests of the library and of histories.

**How it showed.** A put with a timeout of 1 s took 6 s, a reduction ran on after an interrupt, and a checkpoint beside a job took a third of a lease.

**Cause.** Each request took the whole timeout, and counted interrupts afresh.

**Fix.** `Caller::Whole` gives a call's requests one deadline and one count. Control locks are let go without waiting, so that a call whose time is up keeps none.

**Test.** tests/arrays/test_one_call.py.

**Cost.** None.
