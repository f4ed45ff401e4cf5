# After a call had failed, a sync confirmed stores that a restore had undone

- **Found by:** An independent test of the core, with a checker of recorded calls.
- **How it showed:** A process stored, and then a write of many pages gave `FDSM_UNKNOWN`. Another process restored. The next `fdsm_sync` succeeded, and the store was gone.
- **Cause:** The node closed its account of the stores as soon as one request succeeded, although the program's call could still fail. The same went for a put,
  for an answer that nobody waited for any longer, for the sync through the mapping's node before a call on another, and for the stores of a failed detach or of a child on another node.
- **Fix:** A reply only vouches for the stores up to some time. When the whole call has succeeded, the library puts that time in the channel (`client/connection/confirmation.h`), and the node closes the account when it
  next looks. That step sends nothing and cannot fail. Opening a tile confirms nothing. A process's own restore gives its stores up, so it tells the nodes as it goes.
- **Weighed and dropped:** One more sync at the end of the call. It could itself fail between two nodes.
- **Test:** `RestoreRacesAfterACall.*`, `FailedDetach.IsNotMadeGoodByACallThatFails`. No test stalls a node between a call's success and its answer.
- **Cost:** Outside a job, every page of a write that follows unconfirmed stores checks them, and not only the first few hundred. Ranks are not affected.
