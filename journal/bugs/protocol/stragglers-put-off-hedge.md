# Late answers to old saves put off the hedge of a lost one

- **Found by:** The simulator, in seed 930000592406 at 57ac8cad: "three healthy keepers did not serve".
- **How it showed:** A recalled writer sent a lost save again only after 1.2 s.
- **Cause:** Any answer from a keeper counted as a sign that its queue was moving, also a straggler or a repeat.
- **Fix:** An answer counts only if its save is under way, or is the newest that the keeper has answered.
- **Test:** `KnownWaits.RepeatsOfOldAnswers*`, which fails without the fix. The seed had stopped failing with [an earlier change](hedge-asks-too-few.md), so it is no evidence for this one.
- **Cost:** None.
