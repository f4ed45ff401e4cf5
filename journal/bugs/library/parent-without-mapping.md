# A parent that did not map the block confirmed its child's lost store

- **Found by:** An independent test of the core.
- **How it showed:** The parent only attached. Its forked worker mapped, stored and exited, another process restored, and the parent's sync
  succeeded.
- **Cause:** Only a process that maps had its stores saved by a sync, or an account of those that are unconfirmed.
- **Fix:** So has one whose descendant has stored through the same node. It is also fenced if the node loses those stores.
- **Test:** `Kinship.AParentThatDoesNotMap*` and the three after it.
- **Cost:** Such a parent's syncs and writes wait for its node's stores.
