# During a race, relayed batches took a way that had long been dead

Status: fixed.

**Found by** CI's shakes: `KnownWaits/OneWayCuts.*` was late in about one run of 1,000. Under shake 9, seed 17 took 2.35 s against the bound of 2.

**Cause.** The steward reached its relay only by a detour. A race made that detour suspect until its next echo, and with no sound way left, all that went through the relay was sent to it directly.
Two `Accept`s were lost so. Their route had just been echoed, so they were not kept for a quick repeat, and the reset waited 0.8 s for its own timer.

**Fix.** Batches that pass through a node choose as that node's own do: of the ways that have worked since the direct one broke, a suspect one is better than none.

**Test.** `OneNodesRoutes.ARaceSendsNo*`, with the planted bug `doubted-detour-is-left`, and `protocol.shaken.one_way_cuts.*`. Of 580 runs afterwards, the slowest took 1.85 s. That is too few to show the old rate gone.

**Cost.** None in calm weather.
