# After a host was retired, a move put two keepers on one host and none on another

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster of five working nodes and a retired one moved to five other hosts, and did not survive two of them. If the retired node's folder
had been removed, it did not move at all.

**Cause.** The move counted retired nodes as load, and asked for their folders.

**Fix.** Working nodes are placed first, then new ones for empty hosts, and retired ones last.

**Test.** `Moving.ARetiredNodeTakesNoHostFromThoseThatWork`.

**Cost.** None.
