# A lock that had timed out was still held at the next checkpoint

- **Found by:** an independent test of clients' records.
- **How it showed:** After `FDSM_UNKNOWN` from `fdsm_lock` on a paused node, `fdsm_checkpoint` was refused: "this
  process holds a lock".
- **Cause:** The node gave the unwanted lock back a turn later, after it had judged the next call.
- **Fix:** A handle's collective calls and unlocks wait until the locks and unlocks that it has given up are settled.
- **Test:** `client_ranks`.
- **Cost:** None.
