# A write of a range from itself failed for lack of memory

- **Found by:** an independent test of the latest fixes.
- **How it showed:** Under a limit on address space, `fdsm_write(dsm, 0, base, 96 MB)` failed with `bad_alloc`. 0.2.0 made it.
- **Cause:** [Every buffer that overlaps its range](buffer-overlaps-its-range.md) was copied first.
- **Fix:** A buffer that is the range itself is not, since each page then takes only its own bytes. `fdsm_read` has the same rule.
- **Test:** `client_room`.
- **Cost:** None.
