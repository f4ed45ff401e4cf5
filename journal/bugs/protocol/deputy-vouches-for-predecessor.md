# A node that was restarted at once kept everybody waiting for its last start

**Found by** an independent test of keepers and disks.

**How it showed.** A node with a large log was killed, and started again within the lease. Writes on other nodes waited 6.5 s
at 24G and 12.4 s at 64G, against 1.3 s if it stayed dead.

**Cause.** The deputy starts with the ports, before the log is read. It saw a thread that ran and took no turn, and said "held up".
Peers were asking about the dead incarnation, and gave that up to eight more leases.

**Fix.** A deputy answers nothing until its node's first turn.

**Test.** `Transports.DeputyIsSilentUntilItsNodesFirstTurn`.

**Cost.** None.
