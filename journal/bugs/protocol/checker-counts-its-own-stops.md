# The check for stalls counted the simulator's own stops

Status: fixed, in the checker.

**Found by** the simulator: seeds 270110001354 (`--load steps`) and 270110156584 at a1d7326c. Nodes "stalled" for 0.192 and 0.198 s in calm weather, against 0.179.

**Cause.** An unlucky simulated rank stops for up to 20 ms at a time. In the second seed it did so 71 times, for 165 ms of the wait. No message or wake-up was missing.

**Fix.** The time in which some rank is stopped so counts as the stays of random advice do. A wait may take a twentieth of a lease longer than those together. The bound of a seventh of a lease is unchanged.

**Test.** Both seeds failed before, and pass. No seed's course has changed.

**Cost.** A missing wake-up could hide behind a rank that is stopped for most of the wait. Seeds without unlucky ranks are checked as before.
