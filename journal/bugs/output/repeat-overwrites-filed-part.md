# A repeated rotation overwrites the part that was filed away before it

- **Found by:** an independent tester.
- **How it showed:** Each period begins by renaming `log.old` to `part.N`, and `log` to `log.old`. After one kill before the new log's first flush, `part.N`
  has the newer period, and the older one is nowhere. The status is 0. The release loses it too, but the version that took every such rotation back did not.
- **Cause:** A restore [leaves](rotation-was-guessed.md) a rotation that no text has followed, and with it the moves that made way for it. The repeat's first
  `rename` counts as a shift, which nothing guards. `.NAME.fdsm-saved` has only the newer part.
- **Fix:** A rotation for which older parts have made way is taken back with them. So a repeat no longer drops a backup early either.
- **Test:** `test_a_part_that_was_filed_away_*` in `output.cuts`.
- **Cost:** If such a rotation was made just after a checkpoint, and is not repeated, two periods share a file (`rotation-joins-periods`). That loses no line.
