# A read that had waited for a restore was noted as a write

- **Found by:** an independent test of the operator's tools.
- **How it showed:** The node of a `dump --restore` died while others only read. The job's command was then refused, since "other programs may have written".
- **Cause:** Reads and writes wait for a restore in one way. A node that went to finish the restore, and found it finished, opened the block for writing.
- **Fix:** It does so only if a store or a write waits.
- **Test:** `WholeBlock.ReadsThatWaitedForARestoreAreNotNotedAsWrites`.
- **Cost:** None.
