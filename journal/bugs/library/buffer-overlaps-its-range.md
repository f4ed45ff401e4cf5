# A buffer that overlapped the call's own range gave wrong bytes

- **Found by:** an independent test of the library and bindings.
- **How it showed:** `fdsm_write` shifted 4 MB of the block by one word, returned success, and left a few wrong cells.
  `fdsm_array_get` and `fdsm_array_put` did the same. `fdsm_read` had the same mistake, but one try did not show it.
- **Cause:** They copy page by page, so their first pages changed what later ones took.
- **Fix:** A buffer that overlaps the range, or the array, is replaced by a private copy for the call, as `memmove` would behave.
- **Test:** `Calls.ABufferMayOverlapWhatTheCallCopies`.
- **Cost:** Such a call needs as much memory again as it copies, unless [the buffer is that very range](write-in-place-needs-copy.md).
