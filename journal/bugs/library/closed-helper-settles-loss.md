# A member with no descriptors made a restarted node forget the family's loss

- **Found by:** a tester of the client library.
- **How it showed:** A child stored, and its node was killed. Helpers that had closed their descriptors attached at the same time. Then the driver's sync gave `FDSM_OK`.
- **Cause:** Only the member that had found the old node gone told the new one of the stores. If another's first request overtook it, the node met the family with none, and took later news for stale.
- **Fix:** The finder notes the orphaned stores in the family's record. Every member tells its node of them until they are answered for. See [who-is-told.md](../../who-is-told.md).
- **Test:** `client_families`, where the finder dies before its first request.
- **Cost:** None.
