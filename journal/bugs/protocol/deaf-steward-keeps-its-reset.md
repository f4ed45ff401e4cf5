# A steward that heard nothing kept others from the reset

- **Found by:** The simulator, in seed 930000050746 at 57ac8cad: "three healthy keepers did not serve".
- **How it showed:** A keeper that could send but not hear outbid a healthy steward. The shard then stood still for as long as it repeated its recall.
- **Cause:** Late batches and old requests for grace made it take its peers for slow, so it did not give up. Keepers took each repeat as a sign of work.
- **Fix:** A repeat counts only up to the first batch that its steward has left unanswered.
- **Test:** `KnownWaits.AStewardThatHearsNothing*`. It and the seed fail without the fix.
- **Cost:** None.
