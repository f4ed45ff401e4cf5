# A dead, riddled or deleted disk counted as a copy

**Found by** an independent tester of the keepers.

**How it showed.** Status said healthy, and two more losses then took acknowledged writes, in three ways.

- An idle disk gave `EIO` for everything. 96 of 256 writes were lost.
- 7,000 pieces of a log were damaged. The node found eight segments' worth in 5 s, and nobody counted the rest.
- A data folder was deleted, and its keeper went on acknowledging writes into the open files.

Also, one sector that gave `ENODATA` kept its node, and so the cluster, from starting. And status forgot a failed disk once its seats had moved.

**Cause.** A disk was either sound or failed for good. [An earlier fix](idle-read-error-stops-cluster.md) kept passing errors from being
the second by making them the first. Only `EIO` counted as the disk's error. Nothing looked at the files' names again.

**Fix.** There are states in between.

- A block that cannot be read is damage, whatever the code. It is worked out from the parity, or its versions are no copies.
- Any damage puts the disk in doubt, which every batch says. The whole log is checked at once, and its shards are not whole meanwhile.
- A disk that gives nothing, or whose log or witness has lost its name, is out of use as a full one is, and comes back by itself.
- Status asks every node, seated or not.

The first draft took a disk that gives nothing for damaged throughout. A few seconds of errors on all hosts would then have passed the limit
of 1,024 pieces, and brought the earlier bug back.

**Test.** `Rot.AnIdleDiskThatCannotBeRead*`, `Rot.AnyDamagePutsTheDiskInDoubt*`, `WholePieces.TheScrubMends*`, `WholePieces.AVersionThatCanNeither*`,
and `test_a_keeper_whose_files_have_lost_their_names_does_not_count` in `folders.damage`.

**Cost.** A batch and a node's report have one more field. An idle disk thread wakes four times a second for two `stat` calls. After any damage
the whole log is read once, and status is not healthy for at least 5 s. Renaming a running cluster's folder stops its keepers until it is renamed back.
