# One failed read of the outline cost a damaged log

- **Found by:** a review of the outline's error paths. No release has this bug.
- **How it showed:** A start that had to rebuild frames met one `EIO` in the outline. It set the whole log aside, and removed the outline.
- **Cause:** Reads of the log were tried four times, and those of the outline once.
- **Fix:** A start tries those four times too.
- **Test:** `Outlined.AReadErrorThatPassesDoesNotCostTheLog`, which failed before.
- **Cost:** An outline that stays unreadable delays a start by up to 2.4 s.
