# An empty option chose a node, or all of them

- **Found by:** An independent test of the operator's tools.
- **How it showed:** With an unset shell variable, `cluster down --node ""` stopped node 0 and `--host ""` stopped every node, with status 0.
- **Cause:** The parser takes an empty number for 0, and an empty name stood for an option that was not given.
- **Fix:** Every whole number, host, node, folder, array and durability is refused if it is empty. Sizes, durations and steps were already.
- **Test:** `test_an_empty_value_chooses_nothing` in `tests/launch/test_cluster.py`.
- **Cost:** A script that gave an empty value for the default must leave the option out.
