# A cut with narrower halos dropped the boundary values

**Found by** an independent tester of the clients.

**How it showed.** A model opened its field with no halos and then with them, and set its boundary values at step 0. A restart passed through the first cut again, and went on with zeros: a sum of 74 for 380, with status 0.

**Cause.** A move copied only the new frames. An axis that wrapped around for a while lost its values too.

**Fix.** Values other than zero for which the new cut has no place go to small arrays of their own, and a later cut takes them from there (`arrays/boundaries`). A load clears them.

**Not chosen.** A refusal would come only at a restart, and would stop programs that narrow their halos on purpose. A copy in the process would not be in a checkpoint that is taken meanwhile.

**What a tester of the fix found.** An array that was made after a checkpoint outlasts a restore, as zeros, and hid an older one. Overlapping arrays are now combined by OR.

**Test.** `arrays.boundaries`.

**Cost.** Room for those faces, and names that begin with `#edge`.
