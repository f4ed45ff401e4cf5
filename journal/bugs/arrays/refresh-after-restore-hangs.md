# Refreshes hung after a restore if one had timed out

**Found by** an independent test of the clients.

**How it showed.** One rank's refresh timed out, all ranks restored, and the next refresh never ended.

**Cause.** That rank had counted one more exchange, so the neighbours used opposite mailboxes.

**Fix.** A restore starts the count again.

**Test.** `test_refreshes_are_in_step_again_after_a_restore`.

**Cost.** None.
