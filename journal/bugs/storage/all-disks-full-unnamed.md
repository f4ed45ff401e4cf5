# With every disk full, `status` named nobody

**Found by** an independent test of the operator's tools.

**How it showed.** On one machine with a full disk, `status` said "unavailable in part", with no node and no cause.

**Cause.** A keeper that answered pings was listed as missing only by a shard that served, and none did.

**Fix.** A keeper that says it cannot keep is missing, so `status` asks it why.

**Test.** `Keepers.ASurveyNamesThemAllWhenAllTheirDisksAreFull`.

**Cost.** None.
