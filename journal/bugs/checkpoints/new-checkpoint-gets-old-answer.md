# A new checkpoint or restore got the answer of an old one

- **Found by:** An independent test of the core, with a checker of recorded calls.
- **How it showed:** Outside a job, a checkpoint timed out on two handles of a process and then succeeded on the first. Another process wrote. A new checkpoint on the second handle
  succeeded at once, and lacked the write. A restore did the same. 0.2.0 had it too.
- **Cause:** The second handle still took its next call for the repeat of the one that it had given up.
- **Fix:** A checkpoint or restore that succeeds counts as a change by the process, like a write. So the next call on any handle begins anew.
- **Test:** `Handles.OneGetsNoAnswerOfItsOwnOldRestoreOnceAnothersHasSucceeded`.
- **Cost:** Such a call does its work again.
