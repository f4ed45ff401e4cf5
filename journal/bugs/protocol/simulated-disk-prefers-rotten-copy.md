# The simulated disk brought back a damaged copy in place of its repair

**Found by** the simulator, in a seed of the weather `wear`: a read was stale. The fault was the simulator's.

**Cause.** A keeper had repaired a rotten copy. At the next start the simulated disk gave both, since erased versions may come back, and the keeper took the first. The other two holders had gone back in time.
The real store gives only the last copy of each version (`Catalogue::recover`).

**Fix.** So does the simulated disk.

**Test.** `Keepers.ACopyThatWasRepaired*`.
