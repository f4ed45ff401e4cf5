# A host that had missed the start of a load could write into it after the others had restarted

**Found by** the project's own review.

**How it showed.** In the simulator: one host was cut off while a load began. All others restarted, it came back, and its write was acknowledged.

**Cause.** A flush passes over a silent host once three keepers of each shard know the era. They had not stored it, and the host that came back counted as informed.

**Fix.** They store the era before they answer.

**Test.** `LateLoad.AHostThatMissedItsBeginning*`.

**Cost.** One sync on each keeper, for a flush while a host is away.
