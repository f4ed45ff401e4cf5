# `--node 010` stopped node 8

- **Found by:** An independent test of the operator's tools.
- **How it showed:** So `-n 010` gave eight ranks.
- **Cause:** The parser takes a leading zero for octal.
- **Fix:** Every whole number among the options of `fdsm` loses its leading zeros first.
- **Test:** `launch.cluster`: `test_a_number_with_a_leading_zero_is_decimal`.
- **Cost:** None.
