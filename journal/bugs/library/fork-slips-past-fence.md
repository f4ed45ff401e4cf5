# A child inside fork slipped past its family's fence

- **Found by:** a tester of the client library, with drawn trees of processes.
- **How it showed:** A restore undid a store, and the family was fenced while a child was inside `fork`. That child went on, and its `exec` and its next sync succeeded.
- **Cause:** A node fences the handles that it knows, and forgets the loss once one member has been told. Only `fdsm_attach` looked for such a loss in the family's record, and a child's hidden handle does not come that way.
- **Fix:** The child looks once its node knows it, and ends. No answer that confirms stores is believed without the same look. See [who-is-told.md](../../who-is-told.md).
- **Test:** `client_families`, which holds the child in its `connect`.
- **Cost:** Two loads after each write, unlock or sync.
