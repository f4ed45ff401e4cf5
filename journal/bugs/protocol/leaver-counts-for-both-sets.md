# A leaver that changed sides twice let both sets of keepers serve

**Found by** working out whether a replacement could be taken back. It was then shown in the simulator. It takes only partitions.

**How it showed.** N is to replace E. As the record goes out, A, B and N are cut off from C, D and E, who begin a reset of the old set. Before E has that record, it comes to the other side and vouches for N, and the new set opens.
Before E hears of that, it is back with C and D, and the old set opens too. A read there gave 7 after 8 had been acknowledged, and went on doing so once the network had healed.

**Cause.** A leaver gets no record of a reset in which it vouches. Only its knowledge of the move's view kept it from the old set, and the old set's unchosen record had a higher generation.

**Fix.** A leaver remembers the reset in which it has vouched. It does not count in one that builds on an earlier view with other seats. One that restarts counts in none anyway.

**Test.** `KnownLimits.NorDoBothSetsServe*`, and the planted bug `leaver-counts-for-both-sets`.

**Cost.** If the new set never opened, the old one needs three keepers beside that leaver.
