# A sync confirmed an undone store of the value that was there

- **Found by:** an independent tester of the core.
- **How it showed:** One process wrote 5 to a word and a second stored 5 there. The first restored, the second's sync succeeded, and the word was 0.
- **Cause:** A page whose bytes have not changed is not saved, and so was not noted as having unconfirmed stores.
- **Fix:** A page that a thread has faulted on for a store is noted even then, under the version that has those bytes. If the checkpoint
  has that version, the restore undoes nothing and nobody is fenced.
- **Still open:** A page can be writable with no fault: after a prefetch, or when the node expects another store. Nothing then shows that a store of the
  same value was made. Counting every such page would fence processes that have stored nothing since their sync.
- **Test:** `Unconfirmed.NotIfItStoredWhatTheWordHeldAlready`, `ButItGoesOnIfTheCheckpointHeldThatToo`; the rest is `same-value-store-confirmed`.
- **Cost:** None.
