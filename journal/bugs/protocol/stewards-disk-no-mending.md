# Nobody made the third copies again when a steward's disk failed

**Found by** an independent test of keepers and disks.

**How it showed.** On five nodes, one disk refused writes while its node lived. 18 s later, 52 of 256 pages still had two copies.

**Cause.** With no spare host, only a shard's steward asked for the reset that copies an absent keeper's pages, and a node whose
disk has failed does no steward's work.

**Fix.** The other keepers ask for it once the steward has been unable to keep for as long as any other keeper may be.

**Test.** `Keepers.CopiesAreMadeAgainOnTheOtherFourWhenTheStewardsDiskFails`.

**Cost.** One reset of each of that steward's shards.
