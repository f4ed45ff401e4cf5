# A repeated rotation overwrites the part that was filed away before it

Status: open.

- **Found by:** an independent tester.
- **How it shows:** Each period begins by renaming `log.old` to `part.N`, and `log` to `log.old`. After one kill before the new log's first flush, `part.N`
  has the newer period, and the older one is nowhere. The status is 0. The release loses it too, but the version that took every such rotation back did not.
- **Cause:** A restore [leaves](rotation-was-guessed.md) a rotation that no text has followed, and with it the moves that made way for it. The repeat's first
  `rename` counts as a shift, which nothing guards. `.NAME.fdsm-saved` has only the newer part.
- **Test:** `repeat-overwrites-filed-part` in `output.known_issues`.
