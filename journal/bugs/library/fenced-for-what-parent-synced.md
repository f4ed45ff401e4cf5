# A child is fenced for stores that its parent had synced

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** An independent test of recent fixes. 0.2.0 does not have it.
- **How it showed:** A forked child stored, and its parent synced. Another process restored, and the child's next sync killed it, 3 times of 3.
  So it was after the parent's own restore, and for a middle process after the grandparent's sync. If the child had synced by itself, it went on.
- **Cause:** `UnconfirmedStores::confirmed` closes the accounts of the caller and of its forebears, but never those of its descendants.
- **Still open:** `fenced-for-what-parent-synced`. No fix was built. One suggestion is calling `confirm_for` for every account of the same storer or `Line`, which is untested.
- **Test:** `Unconfirmed.AChildGoesOnIfItsParentHadSyncedForIt`, expected to fail.
