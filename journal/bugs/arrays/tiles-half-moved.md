# A kill or an interrupt while tiles were rearranged ruined the array

**Found by** the known issues, and independent tests of the library.

**How it showed.** In a job that does not restore, the array could never be read again.

**Cause.** The only copy of the cells was in private memory. Its meetings had no timeout, but interrupts ended them.

**Fix.** The cells are saved in a spare first, and the heading points there meanwhile. Only a job that has restored still moves them in place. Nothing interrupts the steps after the first meeting, or those that follow a restore.

**Test.** `Failures` in tests/arrays/test_recuts.py, and `test_interrupts_do_not_break_an_opening_or_a_restore`.

**Cost.** Without a restore, the cells are written twice, and the block needs room for one more copy of the largest such array.
