# A copy that could not be read for a moment closed the archive

- **Found by:** A tester of the operator's tools.
- **How it showed:** Blank hosts went on from the copy before the newest, which they could not open just then. The job never got another copy, and its next `--continue` was refused.
- **Cause:** The launcher and the loader passed over a copy on any error. Once it was readable again, it was a fork of the job that had gone further.
- **Fix:** Both pass over only what `is_damage` calls damaged. Any other error ends the start, with its cause.
- **Test:** `archive`: `test_a_copy_that_cannot_be_read_for_now_is_not_passed_over`.
- **Cost:** Such a start must be given again.
- **Left:** EIO counts as damage, so a copy that gives it only for a while still does this.
