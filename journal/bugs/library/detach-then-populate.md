# A long memory call just after a detach had the node fenced

- **Found by:** an independent test of the fix for long calls that hold a node up.
- **How it showed:** A program detached and at once locked some gigabytes. The node was given up after one lease, and a neighbour lost its stores.
- **Cause:** The node's close of that program's userfaultfd was the last, and waited for its address space. The deputy was not told, and said that the node ran.
- **Fix:** The close is marked as every change through that descriptor is.
- **Test:** `Userfaults.ANodeThatClosesOneIsAtTheProgramsMercy`.
- **Cost:** None.
