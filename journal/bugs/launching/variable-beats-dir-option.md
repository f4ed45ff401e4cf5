# With $FDSM_DIR set, `fdsm cluster` ignored --dir

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `fdsm cluster down --dir scratch` stopped the cluster in `$FDSM_DIR`, with status 0. That one kept its block in
  memory, so the block was gone. `up`, `add` and `retire` did likewise.
- **Cause:** All five verbs stored `--dir` in one variable, and the parser applies the environment to verbs that were not given too.
- **Fix:** Each verb has its own. No other command shares an option that the environment can set.
- **Test:** `test_the_option_comes_before_the_environment`.
- **Cost:** None.
