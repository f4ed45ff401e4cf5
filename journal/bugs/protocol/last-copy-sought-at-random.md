# A page on a former keeper was sought at random

**Found by** the simulator, in 1 of 4,000 storms that were given more upset replacements: "the healed cluster does not become whole".

**How it showed.** A keeper was replaced while it was down. Before its pages were copied, their other two holders went for good. It came back with the last copy, and the page still waited 40 s later. Nothing was lost.

**Cause.** The steward asked one random host at a time. Among 400 that takes minutes.

**Fix.** Each reset first asks every host, for one such version. Whoever has it is then asked for the rest. The random search goes on, for a host that comes back later.

**Test.** `Keepers.AFormerOneWithTheLastCopy*`, and the planted bug `former-keeper-sought-at-random`.

**Cost.** One message to each host for each reset of a shard that has a page without a copy.
