# A copy with edited addresses mixed with its original

- **Found by:** The list of known bugs.
- **How it showed:** Two hosts were in both lists. The copy's node on one took the original's on the other for its peer.
- **Cause:** Their greetings were the same. Comparing whole lists [had been taken back](../launching/copy-shares-a-host.md), since sound clusters' lists differ during a change of address.
- **Fix:** The two histories differ on the node's own disk: only in one has its folder been copied. A node notes its folder's path and inode, and the addresses. If both have changed, but neither its own address nor `move`, it refuses to start, and names both ways on.
- **Test:** `folders.copies`, which failed before.
- **Cost:** A small file for each node. Whoever moves a folder and edits another host's address at once must remove it.
- **Fixed later:** `edited-copy-shares-hosts`. The note missed a copy that was started before the edit, an edit of the original, and a blank node. The greeting now has a digest of the whole address list, and the note is gone. The price is that an address changes only while all nodes are down.
