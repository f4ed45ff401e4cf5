# `--fresh` made a block that was lost from the start

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A memory cluster on one machine had had three founders replaced and forgotten. After a stop, `--fresh` gave pages "lost for good".
- **Cause:** The founders are a new block's first keepers.
- **Fix:** Formatting again brings lost founders back as retired nodes, which hand their seats over.
- **Test:** `launch.cluster`, `test_a_block_in_memory_starts_afresh_*`.
- **Cost:** Those nodes run again. Across hosts they cannot, so they are [dropped](../launching/fresh-memory-cluster-on-other-hosts.md).
