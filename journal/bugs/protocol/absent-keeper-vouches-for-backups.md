# A keeper that had missed a move vouched for former keepers

**Found by** writing the model `spec/seats.pml`. Its three siblings came from working out the fix.

**How it showed.** The keepers are A to E. C is away and keeps its seat, while M and N replace D and E. All lose power. A, B and the leavers get old disks, and M and N stay away.
A to E open the shard as it was, although only two present keepers have gone back in time. The same stale read followed if:

- C and D died in a single move, which the newcomer and the leaver finished with A and B;
- a third newcomer was seated with nothing on its disk;
- a move was never chosen, the old set went on, and the five of that move's record started without the leaver.

**Cause.** A start passes over two silent hosts, because one of three other present keepers must know of the move. Only the record told of it, and nobody could know who had that.

**Fix.** Keepers learn of a move when they seal for it, so its record can say who has.

- Each stores the six hosts of the move, until it has seen a record of its own open (`keeping/moves`). A start that hears of them waits for all six, unless some keeper has seen that move settled.
- The newcomer must seal. So at most one of the new set has not, and the view names it. No seat but its own moves until it has sealed for the next move, or synced the record.
  Of two dead keepers, one can therefore always be replaced, and then the other.
- A host tells of any later view with other seats, even if those are older.

Rejected: a start that waits for every host, since one dead host would close all shards. And no move until all have the last record, since two that died in a move could never be replaced.

**Test.** `Finding.AKeeperThatHasMissedTwoMoves*` and the five stories after it, six planted bugs, and three switches of the model.
The first story used to give the absent keeper an old disk too. That changed nothing on it then, but now makes a third present keeper that has gone back in time.

**Cost.**

- One more sync on each keeper for each move, before the shard is whole. Requests do not wait for it.
- A newcomer with a slow disk always costs its shard one wait of half a lease, as only a blank one did.
- After a power cut in the middle of a move, the shard waits for its leaver and its newcomer, or until they are forgotten. The guarantees already assumed that.
- Seals and records have new tails, which 0.3.0 ignores. The view and four messages have new fields. Folders of 0.3.0 tell of no move but by their records.
