# From 128 hosts on, a distant relay was found late

**Found by** a review of the documents against the promises.

**How it showed.** A host of 144 could reach only one other, which was in no keeper's row or column. Its read took longer than 2 s.

**Cause.** Each try of such a relay costs two dials, so in a large cluster the search left them out for two leases, and then tried one at a time.

**Fix.** A node that is searching, and has heard no other machine for 0.3 leases, asks 64 deputies a tick, which takes no dial. The first that answers is its next guess.
In the simulator the read now takes 0.5 to 1.1 s, among 144 hosts or 400. A group of hosts that hear each other, and have only a distant bridge to the rest, still
depends on the search and on its members' tips.

**Test.** `Cuts.OnlyRelayOutsideThePeersRowAndColumnIsFoundWithinTheBound`, which failed before. What is left is `distant-bridge-found-late`:
a reader that is cut off together with one keeper needs 0.5 to 2.4 s, depending on which host is the bridge.

**Cost.** A node that is cut off sends up to 1,500 datagrams a second.
