# A forked child died or hung if a signal handler used the block while the child mapped it

Status: replaced by [fork-maps-the-block.md](../../fork-maps-the-block.md).

- **Found by:** an independent test of the clients and connectors.
- **How it showed:** Children had a 1 kHz timer whose handler loaded a word. Of 1,000, about 940 died of `SIGSEGV` if the main code
  loaded the same word, about 11 if it loaded another, and 854 if it attached, mapped and detached. About one in 15 hung if it started threads.
- **Cause:** In that order: the handler's fault made the interrupted one pass for a second fault at one address. `SIGSEGV` was blocked
  in the first instructions of the library's handler. Nothing is mapped while a thread swaps or drops the mapping, and a handler on that thread cannot
  wait for it. The thread that maps waited for a lock that the interrupted `pthread_create` held.
- **Fix:** A fault counts as repeated only at the same depth of the stack. The library's handler has `SA_NODEFER`, and blocks
  `SIGSEGV` only to pass a fault on. A child holds its signals while it swaps or drops a mapping, and inside `pthread_create`.
  Holding them for the mapping alone left 6 of 3,000 children hanging in `fdsm_detach`, with the lock of the list of handles held.
  So it holds them until the handle is gone.
- **Still open:** `child-first-use-in-map`. Holding signals during a child's first `fdsm_map` too would mend it, but no handler
  could then call `fdsm_interrupt` or exit while that call waits for a stalled node. Mapping on another thread might wait for the
  loader's lock if a constructor makes the call. Neither was written. Other calls take that lock for a moment too, and a first
  use in a handler would wait for it. A load from the block beforehand avoids it.
- **Test:** `Mapping.AChildOfForkAndItsHandlerMayFirstUseTheBlockAtOnce`, `Mapping.AHandlerMayUseTheBlockWhileAChildOfForkMapsItAnew`,
  `Mapping.AHandlerMayUseTheBlockWhileAChildOfForkDetaches`,
  `Mapping.AChildOfForkMayFirstUseTheBlockInAHandlerWhileItStartsThreads`. Each failed without the fix.
- **Cost:** In a child that has used the block, the handlers of the thread that calls `fdsm_map` wait until it returns. So they
  cannot interrupt it if the node stalls; its timeout still ends it. Nor can `alarm`. An independent test showed that, and it is
  `child-map-holds-signals`. The block is gone during those waits, so letting handlers in would bring the crash back.
