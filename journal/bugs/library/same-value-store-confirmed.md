# A sync confirmed an undone store of the value that was there

- **Found by:** an independent test of the core.
- **How it showed:** One process wrote 5 to a word and a second stored 5 there. The first restored, the second's sync succeeded, and the word was 0.
- **Cause:** A page whose bytes have not changed is not saved, and so was not noted as having unconfirmed stores.
- **Fix:** Every page that the process could have stored to is noted, under the version that has those bytes. If the checkpoint has that version, the restore
  undoes nothing and nobody is fenced. So that an idle process is not fenced, its first store after a sync or a checkpoint always comes to the node as a fault,
  even if a prefetch has made the page writable. Noting only the pages that a thread had faulted on was tried first, and missed those.
- **Test:** `Unconfirmed.NotIfItStoredWhatTheWordHeldAlready`, `ButItGoesOnIfTheCheckpointHeldThatToo`, `RestoreRaces.AStoreThatChangesNothing*`.
- **Cost:** Outside a job, no page stays writable across a sync, so each that is stored to again costs a fault that the node serves by itself. Ranks are not affected.
  One process that stores to 1, 16 or 256 pages and syncs, on five nodes with memory durability, makes 7,700, 1,600 and 126 syncs a second. Before this and the
  changes beside it, it made 16,200, 8,800 and 750 (medians of three runs in turns, on 32 cores).
