# Python's `close()` succeeded without saving when it was repeated

- **Found by:** An independent test of the library, by reading.
- **How it showed:** A `close()` timed out, and the program repeated it, as it would any other call. That returned at once, with the stores unsaved.
- **Cause:** The block was closed whatever the sync had given.
- **Fix:** It stays open after `Unavailable` or `Unknown`. The end of a `with` statement still closes it, and so does Ctrl-C.
  Another test showed that a `close()` after those two succeeded too. It now raises.
- **Test:** `bindings.python`: `test_a_close_that_has_timed_out_*` and the two after it, in which a stand-in for `sync` times out.
- **Cost:** Once its node has died, `close()` raises at every repeat.
