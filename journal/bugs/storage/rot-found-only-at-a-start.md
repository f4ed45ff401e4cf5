# Three bad bits lost the whole block at the next restart

**Found by** an independent test of keepers and disks.

**How it showed.** Three disks each got one flipped bit, at different times, in overwritten versions. The cluster was healthy after each.
After `cluster down` and `cluster up`, three nodes set their logs aside, and no shard served again.

**Cause.** Nothing read a log between starts, and a start refuses a log with any bad frame. A restart of all hosts finds all such damage at once,
when no copy can be made. One I/O error or a damaged `identity` at a start cost the log too, and its salt was overwritten.

**Fix.**
- A running store checks eight segments and its witness every 5 s.
- Damage that it finds, in that way or by any read, costs only the pieces that are bad. The rest is moved and the segment freed.
  The keeper goes on listing a bad version, so it cannot be forgotten, and a reset copies it again.
- A start corrects one wrong byte in a piece, a frame's header or the witness, by trying each against the checksum. That covers rot in a stopped node.
- A read that meets an I/O error is tried four times. If a start still cannot read the folder, it leaves it alone, and the node keeps no pages.
- A damaged `identity` beside a sound witness keeps its log. A log that is set aside keeps its witness.

**Tests.** `Rot.*` in `tests/storage` and `tests/protocol`, `RottenDisk.*`, `InFolder.OneWrongByte*`, `InFolder.ADamagedIdentity*`, `InFolder.AFolderThatCannotBeRead*`.

**Cost.** Each node reads up to 1.6 MiB a second, idle or not. A log with a sector that can never be read is no longer replaced by itself:
`fdsm status` names the node, and its data folder has to be emptied.

Worse damage has [its own entry](bad-sector-costs-whole-log.md).
