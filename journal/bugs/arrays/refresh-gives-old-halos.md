# A refresh gave old halos after another process of the rank had used the tile

**Found by** two independent testers, of the exchange and of the library.

**How it showed.** A driver held a tile and ran its model as a subprocess, or a rank forked a worker for some steps. The next refresh of the first process returned at once, with halos that were one or two steps old. No fault, status 0.

**Cause.** Each process counted exchanges for itself, but the mailboxes' words are the rank's. The other process left them higher, so "at least" was true already.

**Fix.** The count is kept only in the rank's own mailboxes, and each refresh reads it there. A neighbour's word must be exactly this exchange's, or the call is refused.
The first refresh no longer clears the words. The ranks meet, take the highest count, and meet again. Counts thus only rise, so a process can tell whether another of its rank has held that meeting since it opened the tile.

The old first refresh had a second race: it cleared the words before it met, while a neighbour's worker might still be waiting for them.

**Tried first, on paper.** Clearing the words at the opening needs no private state at all. But an opening that moves nothing would then store, and a job that only reads tiles would count as having changed an unfinished job's block.

**The same mistake elsewhere.** `OpenTiles::after_restore` stopped at the first tile that failed, and left the later ones as they were. It now visits all.
A handle's `last_awaited` only decides whether the node hears of a wait.

**What a tester of the fix found.** Whether a refresh had timed out was still private, so another process that called again got the next step's halos. The node now keeps that for the rank. A mark in the block would be a store, which no timeout limits.

**Test.** `arrays.shared_tiles`: workers, two handles, a worker in only one rank, and a restore by a worker.

**Cost.** Two more meetings at a tile's first refresh, and a few loads in each.
