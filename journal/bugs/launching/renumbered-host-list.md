# Running nodes took up a host list that renumbered them

**Found by** an independent test of the operator's tools.

**How it showed.** A host was put at the top of `cluster.toml`. Every node then had another's address, and `status` said healthy.

**Cause.** The check of a changed list did not compare the existing entries.

**Fix.** A list in which an address and port has passed to another number is logged and ignored.

**Test.** `Config.RunningNodesAreNotRenumbered`.

**Cost.** None.
