# A slow spare kept a shard with three healthy keepers closed

**Found by** an independent tester of the core.

**How it showed.** Two keepers died, and the only spare took 2 s a sync. Writes took 0.6, 1.3, 2.5, 5.0 and 5.5 s.

**Cause.** The wait for a newcomer's seal doubled with each try, and the shard is closed meanwhile.

**Fix.** The wait is half a lease again. A seal that becomes durable after its replacement was called off holds all that a start needs, so the newcomer says so at the next recall, and is not waited for.

**Test.** `Keepers.ThreeServeWithoutLongBreaks*`.

**Cost.** `Recalled` has another flag.
