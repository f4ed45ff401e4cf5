# The holder of a lock on a lost shard stood still for ever

- **Found by:** An independent test of the core.
- **How it showed:** Others were told that three keepers had lost their data. The holder was stopped by its guard, with no message.
- **Cause:** A shard's end reached the calls and faults that waited for it, but not its locks' holders.
- **Fix:** They are fenced, with the cause.
- **Test:** `SecondShardEnds.TheHolderOfOneOfItsLocksIsEnded`.
- **Cost:** None.
