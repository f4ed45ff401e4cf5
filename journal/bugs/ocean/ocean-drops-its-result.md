# The ocean ended with status 0 although its result was not written

- **Found by:** an independent test of the operator's tools.
- **How it showed:** With standard output on a full disk, the digest was lost, the status was 0, and the temporary cluster was removed.
- **Cause:** The result of `fflush` was ignored.
- **Fix:** The ocean and its twins fail, and say why. So do `fdsm bench` and the examples whose result is only printed, `tiled_heat` and `histogram`.
- **Test:** `test_a_result_that_cannot_be_written_is_a_failure`.
- **Cost:** None.
