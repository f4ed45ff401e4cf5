# Keepers erased a saved version for a save that its writer had given up

- **Found by:** The simulator, in one of 560,000 fresh seeds: a cluster that was called healthy had too few copies. By reading, 0.3.0 has it too.
- **How it showed:** Two keepers were cut off with a writer, whose next save reached only them. The other three reset the shard, and trusted that the version before had three copies. When the writer heard of that, the two erased theirs. One disk then had that confirmed write, until the keepers had caught up.
- **Cause:** Each batch says up to which number its sender's saves are over, and keepers took those to have succeeded. A save that is given up is over too. Keepers made that exception only if they had heard of the new generation themselves.
- **Fix:** A batch also says below which number saves may have been given up. Those confirm nothing.
- **Test:** `Resets.KeepersThatMissedOneEraseNothing*`, which fails with the planted bug `abandoned-save-confirmed`.
- **Cost:** A number in each batch of wire protocol 7. After a writer has given up a save, its last few sound ones stay unconfirmed too, so their older versions go later, and a reset copies them first.
