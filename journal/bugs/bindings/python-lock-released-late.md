# Python released a lock in a later section

- **Found by:** an independent test of the fix for a Ctrl-C at the end of a `with`. No release has this bug.
- **How it showed:** A watchdog thread, or a logged traceback, kept the frame of `Lock.__enter__`. When it let go, the process lost the
  lock in whatever section it was in by then, and another process wrote inside that.
- **Cause:** The last resort is a weak reference's callback. `release()` disarmed it by dropping the reference, but the frame had it too.
- **Fix:** `release()` empties a list that the callback consults, and that frame no longer holds the watched object.
- **Test:** `test_a_kept_frame_of_an_earlier_with_releases_no_later_section`.
- **Cost:** None.

The first fix ran its callback at the end of every `with`, which swallowed one Ctrl-C in a thousand, so `release()` drops the reference too. That has no test.
