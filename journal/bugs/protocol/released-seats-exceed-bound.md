# A start trusted a bound that released folders had never obeyed

**Found by** an independent tester of the keepers.

**How it showed.** Under 0.3.0, a large machine took three seats. After a power cut and an upgrade, the old keepers started without it, two present ones from backups. All three reads were stale, and three acknowledged writes vanished.

**Cause.** A start passes over a whole machine, since [no move gives one three seats](dead-machine-blocks-start.md). Moves of 0.3.0 did.

**Fix.** It does so only if a keeper has stored an opening of the shard, which 0.3.0 never did. All later moves have obeyed the bound. Otherwise each silent node counts.

**Test.** `Finding.AStartFromFoldersOfAnEarlierVersion*`, and the planted bug `bound-trusted-in-older-folders`.

**Cost.** One more seal for each shard on each keeper, once. The first start after an upgrade waits for a dead machine with three nodes, until they are forgotten.
