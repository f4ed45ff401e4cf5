# A second straggler renews the lease of a host that is cut off

- **Found by:** The simulator, in seed 586876277223, just before 8527830: "three healthy keepers did not serve".
- **How it shows:** A tenant is cut off. Two batches that it sent before then reach a keeper a second later, the newer one first. The shard's reset waits for a whole lease more. Nothing is lost.
- **Cause:** The first straggler rightly renewed the lease only from when it was sent. The second, being older, renewed it from when the first had arrived.
- **Why now:** That rule is in be5a524 too, but there a host that ignores its keeper for a tenth of a lease passes for deaf, and is not renewed. Since 3c78ba0, a late batch earns its machine twice that delay as slack, here 2.2 s.
  The two came 0.13 s apart, with a lease of 1.25 s. Without that slack, the seed passes.
- **Wrong guesses:** The two rival resets in the trace play no part, as the second is on the far side of the cut. Nor was any keeper being replaced.
- **Fix:** An overtaken batch adds nothing. A tenant counts its lease from the batch that is echoed, which is the newest, and that one has had its renewal. Only if it was denied one, for deafness, does the older batch count as before.
  In the seed, the shard then serves at 12.51 s, where it had not by 13.52 s.
- **Still open:** Stragglers that keep their order renew the lease from their arrival (`second-straggler-renews-lease`), and by the code so does a repeat of the newest batch.
  They look like the batches of a host whose clock has stood still a little. Dating them all by the sender's clock could end a lease early at the keeper, so that was not built.
- **Tried, and taken back:** Dating them so, and promising nothing in their echoes until a batch is timely or echoes a later one. That met the bound.
  But a healthy host whose link had just become slow then got its lease a round trip later, and it lapsed 51 times in `SlowLink.SavesLeaveRoomForHeartbeats`.
- **Test:** `KnownWaits.AnOvertakenStraggler*`, and the planted bug `overtaken-straggler-renews`. `TwoLinks.NoOrderOf*` checks in random orders that no lease ends early at its giver.
