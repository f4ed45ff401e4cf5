# Each reader finds out by itself that its answers to an owner are lost

Status: open, with no test. Its story of 64 hosts has passed since [a fix of the routes](way-that-leads-back.md), which does not bear on the cause below.

**Found by** the simulator: one of 3,000 new seeds with `--hosts 48 --weather one-failure --load clients`. **Still open.** The guarantees count each broken link as a failure, and the simulator counts them all as one.

**How it shows.** A third of one host's links were cut, each in one direction. A healthy host waited 0.547 s for a page that it owned, where a lease of 0.4 s allows 0.533 s.

**Cause.** The owner races its own batches, but cannot test the links that lead to it. Round after round of invalidations met a new reader whose answer was lost, and each took up to 0.3 leases to notice.

**Tried.** A peer that got such a host's tip, and had no recent direct echo, raced its answer. Eight such rounds then took under 0.5 s, and not 0.95 s. But in a storm among 68 hosts, pairs answered each other
with thousands of races, probably because the direct way was never tried. It was not kept.
