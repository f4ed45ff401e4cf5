# A repeated checkpoint or restore got an outdated answer

Status: fixed. The part that was open went with [one-family-one-node.md](../../one-family-one-node.md).

- **Found by:** Independent tests of the core and of the library.
- **How it showed:** Outside a job, a checkpoint timed out. The process stored, repeated the call and got `FDSM_OK`, and one crash lost the
  store. A restore that had timed out made the next one, however much later, succeed with an old step and restore nothing.
- **Cause:** The node kept the answer of a call that had been given up, for any later call with the same purpose.
- **Fix:** A repeat takes up the old call only if its process has changed nothing since that began. The library counts the process's writes, atomics
  and locks on all links, as they begin and as they end. The node has the next store of the process or its descendants reported, each time that it
  begins the call. A later checkpoint or restore outdates the answer too. A repeated checkpoint also saves stores as a sync does.
- **Tried first:** Counting only the calling thread's changes, and beginning anew for a store only once, so that a busy neighbour thread could not keep the call
  from ending. Tests then lost a write that another thread had made, and a store after a second timeout.
- **Test:** `GivenUp.*`; `client_given_up`. `AnotherThreadsChangesDoNotKeepItFromEnding` asked for the success that lacks a store, so
  `ItEndsWithinShortTimeoutsOnceItsProcessHasCeasedToStore` replaces it.
- **Cost:** A process that goes on storing, against the manual, needs a timeout in which a whole checkpoint fits. Until then it gets `FDSM_UNKNOWN`.
- **Two bugs that this caused:** Stores through a mapping on another node that had been detached since went uncounted, so the end of a mapping counts as a change
  (`test_it_has_a_store_of_a_mapping*`). And a repeat that depends on the record was held to the first call's view of it, and refused for that call's own commit (`GivenUp.ARepeatThatDepends*`).
- **Open at first:** A node other than the mapping's could not see the process's stores, so it took every repeat for one that follows a store.
