# A split that has healed delays the next failure

**Found by** a fresh seed of the simulator, one of 6,000. It was never released.

**How it showed.** A split had healed 2.5 s before a steward crashed. Two keepers ended its lease on time, and two had not when the bound for one failure ran out.

**Cause.** `link/split` remembered for four leases that four machines had been silent, and in that time one relay at work gave *every* node four more leases.
At f695f629, seed 71296475677 fails without the fix and passes with it.

**Fix.** Only a node that has not been renewed since many were last silent gets that patience.

**Test.** `Cuts.ASplitThatHasHealedAddsNothingToTheNextFailure`, and the planted bug `healed-split-shields-all`.
