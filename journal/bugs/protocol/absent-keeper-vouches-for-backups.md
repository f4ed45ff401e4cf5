# A keeper that has missed two moves vouches for former keepers

**Found by** writing the model `spec/seats.pml`. It is fixed only in part.

**How it showed.** The keepers are A to E. C is away and keeps its seat, while M and N replace D and E. All lose power. A, B and whichever of D and E had heard of a move get old disks, and M and N stay away.
A to E open the shard as it was. Only two of the present keepers have gone back in time.

**Cause.** A start passes over two silent hosts because one of the three other present keepers must know of the move. C never heard of it.

**Fix.** The keeper that has been away longest is now replaced first, so one that misses a move is the next to go. That leaves two who miss the same move, by failing while its record goes round, and a newcomer that never stores its record.
Either lasts until that keeper is back or replaced.

The five cannot tell this from a power cut with two spares away. So there are two complete fixes, and each breaks another promise:

- A start waits for every host. One dead host, long replaced, would then keep every shard closed.
- No seat moves until all that stay are known to have stored the last move. Two that die during a move could then never be replaced, and the shard would stay on three disks.

**Test.** `Finding.AKeeperThatHasMissedAMove*`, and `absent-keeper-vouches-for-backups` for what is left.

**Cost.** None.
