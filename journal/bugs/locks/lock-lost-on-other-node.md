# A lock that was lost on one node did not fence the process's handle on another

- **Found by:** an independent test of the library and the bindings.
- **How it showed:** A process with no mapping locked through node 0, which was paused until the lock had passed on. Its
  write through node 1 was then accepted, inside the next holder's section.
- **Cause:** A node ties together only its own handles, and the library tied those of different nodes only to a mapping.
- **Fix:** A look at the lock before the write would not do, since the write can wait for longer than the lock lasts. So
  while a process holds a lock, its writes, atomics, puts, locks and unlocks all go through that lock's node. A handle
  of another node opens a link of its own for this, so its locks still pass on when it is detached. Once a lock is lost,
  the library fences the handles on the other nodes.

  Two faults nearby went with it. A lock that another handle had released still counted as held, so the loss of its node
  killed a process that mapped the block elsewhere; locks are now kept by id. And `fdsm_interrupt` did not reach a
  call's sync on the mapping's node; an interrupt now ends all parts of a call, on any link.
- **Test:** `HandlesOnTwoNodes.*`, `Handles.ALockThatAnotherHandleReleasedEndsNobody`,
  `Handles.AnInterruptEndsASyncThatWaitsForTheMappingsNode`. Two tests of `Calls` had let one process play both the
  fenced holder and the next. There the next holder is now another process, or attaches after the loss.
- **Cost:** While a process has a lock through a stalled node, or waits for one there, its handles on other nodes wait
  too. Each lock and unlock takes a mutex of the process.
