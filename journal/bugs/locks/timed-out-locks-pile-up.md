# Lock calls that had timed out slowed their node

**Found by** an independent tester of locks and guards.

**How it showed.** A program tried a lock on an unreachable shard for 40 s. An addition to a healthy page on its node then took 81 ms, and 2.6 ms elsewhere.

**Cause.** Each try left a ticket, which only the shard's answer could end. Every turn walks the tickets.

**Fix.** A request first leaves only under a lease, and one that has never left is dropped with its call.

**Test.** `OutsidersLocks.TriesAtAShardOutOfReachLeaveNothingBehind`, with the planted bug `unsent-tickets-pile-up`.

**Cost.** None. The tries of the first lease still wait for their answer.
