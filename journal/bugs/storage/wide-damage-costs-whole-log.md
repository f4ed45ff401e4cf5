# Damage that was too wide for the parity cost a stopped node its whole log

**Found by** reading the code of [the fix for one sector](bad-sector-costs-whole-log.md).

**How it showed.** 32 KiB of each stopped node's log were overwritten, at places that left every page a good copy. The nodes set their logs aside, and no shard served again.

**Cause.** Nothing said which versions had lain in the damage. A keeper that kept the rest would have denied a save that it had acknowledged, so it kept nothing.

**Fix.** A second file, the outline, has each frame without the pages' bytes. A start rebuilds broken frames from it: seals and records come back whole, and a version that fails its checksum
becomes a stand-in. The result must pass the usual checks against the witness and the last map, so an outline that lags cannot hide a loss. The keeper lists a lost version and does not claim to hold it, as with
damage under a running node. If no keeper has a copy, `status` names that page, and the rest of its shard serves.

Keeping the sound pieces without their records was rejected: such a keeper may not vote, so three of them would still cost their shards.

**Tests.** `InFolder.WideDamage*`, `InFolder.ALogThatIsCutShort*`, `InFolder.AnOutlineThatLags*`, and `test_wide_damage_*` in `folders.damage`.

**Cost.** 53 bytes of disk for each version, a second copy of seals and records, and one more buffered write after each sync. A start reads the outline too. The effect on speed is not measured.
A log is still set aside if [the outline is damaged as well](outline-gap-costs-whole-log.md).
