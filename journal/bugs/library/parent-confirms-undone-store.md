# A parent's sync confirmed its child's stores after a restore had undone them

Status: replaced by [one-family-one-node.md](../../one-family-one-node.md).

**Found by** an independent test of the fix in [sync-after-restore.md](sync-after-restore.md).

**How it showed.** A forked worker stored and ended. `fdsm dump --restore` ran, and the parent's `fdsm_sync` succeeded. The store was gone.

**Cause.** The node noted unconfirmed stores only for the process that had made them, and dropped the note when that had gone. It did not know who is whose child.

**Fix.** The library tells its node the names of the processes that it was forked from. Each of those that maps the block there gets a note of its own for the child's stores, which outlives the child.
The child's sync clears them all, and a forebear's sync only its own. Beyond 31 generations, every process of the node counts as a forebear.

**Test.** `test_nor_those_of_a_child_that_has_gone` in `tests/dump/test_whole_loads.py`, and `Unconfirmed.NotByTheParent*`. `Unconfirmed.AParentGoesOn*` check that no parent is fenced without a loss.

**Cost.** 256 bytes in a process's channel. A parent is fenced where its child would be.
