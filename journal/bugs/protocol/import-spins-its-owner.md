# A node spun while an import waited for a save

Status: fixed.

**Found by** the simulator: seeds 270110016706 (`--load steps`) and 270110188681 at a1d7326c, "node 2 spins".

**Cause.** An import needs its page mapped, and each attempt to answer it woke the page. A page that awaits its save cannot be mapped, but its step counted as work, which led to the next attempt.
A real node would burn a core for up to a sixth of a lease. No data was wrong.

**Fix.** Only the attempt that first demands the page wakes it. The end of the save wakes it anyway.

**Test.** `DirectStrips.AnImportOfAPageThatCannot*`, with the planted bug `import-wakes-without-end`. Both seeds pass.

**Cost.** None.

Seed 212073 at fe6a1314 also spun, and may have had this cause. It was not replayed for this fix, so the README still lists it.
