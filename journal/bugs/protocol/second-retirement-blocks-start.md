# A start during a second retirement waited for the first one's hosts

**Found by** an independent tester. A regression from 22f1d668. Nothing was lost.

**How it showed.** Three nodes had been retired and switched off. Three more were retired while the cluster was down. At the next start no shard served, although every keeper ran.

**Cause.** Keepers stored only how many retired hosts had handed over. So the three silent ones might have been the three that had not.

**Fix.** They store which. A start passes over exactly those.

**Test.** `Finding.NorDoTheyWhileOthersAreRetiring`, and `Witness.ADamagedListOfHandovers*`.

**Cost.** The witness and `Found` have a list in place of a count. No release had the count.
