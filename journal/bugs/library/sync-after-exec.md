# A sync after `exec` did not wait for the earlier stores

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** An independent test of the core.
- **How it showed:** A process stored, called `exec`, attached without mapping and synced while the network was down. The sync succeeded at
  once, and a crash lost the store.
- **Cause:** A process that does not map the block waits for no stores, and the node knew processes only by a name that `exec` draws anew.
- **Fix:** It also waits if a handle with the same process id maps the block, or has left stores to be saved.
- **Test:** `Kinship.ASyncAfterExec*`.
- **Cost:** None.
