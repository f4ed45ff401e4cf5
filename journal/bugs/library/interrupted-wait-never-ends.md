# A wait that was often interrupted never ended

**Found by** an independent tester of the exchange.

**How it showed.** A rank waited for a word in a strip that ranks pass to each other, whose writer had gone into a checkpoint. A timer called `fdsm_interrupt` every 10 ms. Over 1,000 waits failed, although the word had its value.

**Cause.** Such a wait gives the lane 20 ms before it asks the node. Each call began that time anew, and was interrupted before its end.

**Fix.** The lane gets one try for a word and value. A repeat goes straight to the node.

**Test.** `exchange.interrupted`.

**Cost.** None.
