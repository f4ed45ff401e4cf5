# Each checkpoint took twice as long as the last

- **Found by:** An independent tester of the core, in [the fix for starved loads of two pages](load-of-two-pages-starved-on-other-nodes.md#holds-that-grow). No release had it.
- **How it showed:** With no fault, a loop `b = a + n` ran beside checkpoints on its node and another node's atomics on a's page. Checkpoints took 0.3, 0.7, 1.4 and up to 22 s.
- **Cause:** The lower page was held for a store that waited for the checkpoint, which waited for the atomic, which waited for that page. The hold's end counted as a miss, and doubled the next.
- **Fix:** A fault that the node itself holds back neither gets a longer hold nor earns one. No hold exceeds eight leases, so any other circle ends too.
- **Test:** `CompetingCheckpoints.NoneWaitsLonger*`, which failed before at its seventh checkpoint.
- **Cost:** An instruction that needs two pages can starve if the higher always takes over eight leases.
