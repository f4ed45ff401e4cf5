# A parent's own restore fences it on its child's node

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** An independent test of recent fixes.
- **How it showed:** A forked child attached to another node, stored and exited. The parent restored through its own node, attached to the child's, and its first write there was fenced. Nothing is lost but what the restore gave up.
- **Cause:** The child's node [keeps an account for the parent](accounts-ended-with-links.md), and does not hear whose restore it was.
- **Still open:** `own-restore-fences-on-childs-node`. A child that uses its parent's pointers is on the parent's node, and is not affected.
- **Considered, not built:** Each handle could tell its node the number of its process's last restore. An account does not record which restore undid it, so that alone would also excuse a loss to another's later restore.
- **Test:** `Children.OnAnotherNodeDoNotFenceTheirParentForItsOwnRestore`, expected to fail.
