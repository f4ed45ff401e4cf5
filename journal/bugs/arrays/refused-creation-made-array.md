# A creation that was refused had made its array

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `fdsm_array_create` gave `FDSM_INVALID` beside a load, which says that nothing happened, and the name then existed.
- **Cause:** The call looks for a load once more after it has claimed the name. A timeout in that look, or in the listing before it, likewise
  gave `FDSM_UNAVAILABLE`.
- **Fix:** After a claim, those failures are `FDSM_UNKNOWN`. The same call may be made again.
- **Test:** `dump.meanwhile`: `test_a_creation_that_a_load_overtakes_*`.
- **Cost:** None.
