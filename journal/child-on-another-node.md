# A parent's sync does not answer for a child on another node

- **Found by:** An independent tester of the core's locks and writes.
- **How it showed:** A forked child attached to another node of the machine, mapped the block and stored. Another process restored, and the parent's sync succeeded.
- **Cause:** Each node keeps its own account of unconfirmed stores, for forebears that have a link to it. The parent has none there, and cannot know that the child has.
- **Still open:** `child-on-another-node`. 0.2.0 promised a sync only for a process's own stores; the manual's sentence about children is newer. A child that uses its parent's pointers is on the parent's node, and is covered. So is the child's own sync.
- **Considered, not built:** The child could name its node in memory that it shares with its forebears, and they could sync there too. But the account ends with the child's last link, as in `sync-after-exec-and-restore`, so a child that has exited, as here, is still missed. Sending the child to its parent's node would ignore the socket that it asked for, and tie it to that node's life. A fix needs accounts that outlast links.
- **Test:** `Children.OnAnotherNodeHaveNoUndoneStoreConfirmedByTheirParent`, expected to fail.
