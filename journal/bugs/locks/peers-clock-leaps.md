# One host whose clock leapt ahead ended the programs of all its peers

- **Found by:** The developers, with [the check for stopped clocks](../../stopped-clock.md).
- **How it showed:** Each node that heard the host took its own clock to have stood still, and started again.
- **Cause:** Two clocks alone cannot tell which is wrong.
- **Fix:** A leap looks like a pause to its own node, so each batch carries the sum of the long gaps between its sender's turns. If those could explain the stamps, the receiver drops that peer's batches and asks a witness on another machine.
  An answer clears it, and the comparison begins anew. With none for a lease, the node starts again as before.
- **Weighed:** A witness alone may have been frozen along with the node. The gaps alone would let a paused keeper acknowledge a frozen host's stale work. So it takes both.
- **Test:** `StoppedClock.OneThatLeapsAhead*` and the next, and `TwoLinks.ALeapOfThePeersClock*`, with two planted bugs. On real processes, an independent tester found single leaps of 0.5 s to an hour harmless.
- **Open:** `peers-clock-leaps`, from that tester. A leap of under half a lease still passes for a short standstill, which ends programs if a lease then runs out.
  A node also starts again if it has no third machine to ask, or was itself paused for over two seconds during the leap.
- **Why no rule can close that:** Let the peer be paused for as long as the leap, and let the node and all others that it hears be frozen meanwhile. Every reading and every batch is then the same as with the leap.
  But a host that it does not hear has run on, may have ended its lease, and its programs may have loaded old bytes. `TwoLinks.ALeapOfThePeersClock*` is both histories at once, call for call,
  and `StoppedClock.KeepersThatWerePausedMeanwhile*` shows that the node must then stop.
- **Repeated small leaps** ended programs too, because short standstills were added up for as long as they came within two leases of each other. Each now counts only against leases that were last renewed before it.
  `StoppedClock.NorDoesOneThatLeapsALittle*` shows it, with the planted bug `short-stops-add-up`. A tester showed that two leaps with no heartbeat between them still add up, as two standstills must. That is open as `quick-small-leaps-add-up`.
  Not built: counting shorter gaps too, so that a witness is asked. With no third machine, a single small leap would then cost a lease, where it now costs nothing.
- **Cost:** One to seven bytes a batch, in wire protocol 7. A frozen host that hears only keepers which were paused meanwhile gets no lease from them, but ends its programs a lease later.
