# A program with its standard descriptors closed printed into the block

- **Found by:** an independent test of the library.
- **How it showed:** A program started with `>&- 2>&-` logged a line, and the text replaced the first bytes of the
  block. On a node without inotify it was saved.
- **Cause:** The block's memory file arrived as descriptor 2. Any descriptor of the library, a node or a launcher could
  take such a number.
- **Fix:** `Fd` moves whatever it is given to 3 or above. The shared files are opened for appending, and their size is
  sealed, so a write by another thread in the moment before the move fails. The command opens `/dev/null` in place of
  closed standard descriptors, for itself, its nodes and its ranks.
- **Test:** `client_descriptors`.
- **Cost:** None.
