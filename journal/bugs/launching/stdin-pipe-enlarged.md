# Rank 0 got parts of its input twice if it enlarged its pipe

**Found by** an independent test of the fixes to the launcher.

**How it showed.** After `F_SETPIPE_SZ`, a program read 1,052,672 bytes for 588,895, with status 0.

**Cause.** The relay took room in the pipe to mean that the rank had read everything, and peeked at the same bytes again.

**Fix.** It goes on only when the pipe is empty.

**Test.** `test_a_rank_that_enlarges_its_pipe_gets_each_byte_once`.

**Cost.** Such a rank's input is polled.
