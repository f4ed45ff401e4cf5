# Puts were lost, and gets and dumps gave wrong cells, while tiles were rearranged

**Found by** independent tests of the bindings and of the clients.

**How it showed.** With no fault, a fifth of the confirmed puts beside a job's opening were gone, and gets gave other cells' values. Two programs that only opened one array scrambled it for good.

**Cause.** A rearrangement copied the cells out and wrote them back, and excluded nobody.

**Fix.** Rank 0 holds a control lock against other openings, and 32 against puts, each of which takes one. A get or a dump takes none: it compares a count of changed headings and restores before and after, and starts again.

**Test.** `OtherProcesses` and `Viewers` in tests/arrays/test_recuts.py.

**Cost.** A put has one more saved round trip, may wait for another put, and is fenced if its lock is lost. A get has two more requests. An opening has a lock and a meeting more.
