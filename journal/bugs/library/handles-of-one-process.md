# A sync on a second handle saved nothing, and a lock lost there fenced nothing

- **Found by:** independent tests of the library and of clients' records.
- **How it showed:** A forked child stored through its parent's pointers, attached for itself and synced. One node's
  death then lost the store. With a lock on that handle, it ran on inside the next holder's section.
- **Cause:** The node took each connection for a process, and the mapping was on another.
- **Fix:** The library gives its handles one random name. The node saves, fences, holds back and unlocks for all handles
  of a name together. Where the other handle leads to another node of the cluster, the library syncs the mapping's node
  first, and the guard follows both deadlines while there is a lock.
- **Test:** `Handles/OtherHandle.*`, `Handles.ALockIsHeldByTheProcess`.
- **Cost:** A lock through another node than the mapping's can wait for that node's next deadline. The channel has two
  more fields.
