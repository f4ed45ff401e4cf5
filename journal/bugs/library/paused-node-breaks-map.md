# A paused node made `fdsm_map` fail on its neighbours

**Found by** an independent test of load and the network.

**How it showed.** For an ordinary user, some time after nodes of one machine were paused, `fdsm_map` on the others gave "Too many references".

**Cause.** Each dial put three descriptors in the queue of the paused node, where they stayed. The kernel limits the descriptors that one user has in flight.

**Fix.** The dialler sends its own only after those of the acceptor have come.

**Test.** `Transports.NoFilesWaitForANodeThatHasNotAccepted`.

**Cost.** Half a round trip more for each connection within a machine.
