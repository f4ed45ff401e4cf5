# Two spares that restart during a replacement end the job's attempt (open)

- **Found by:** The simulator, in seed 930000632951 at 57ac8cad: "attempt 4 has ended, although none of its hosts failed".
- **Cause:** The replacement's record was stored, and two keepers restarted before it opened. The newcomer did not count yet, so the next reset needed all five. Such a reset cannot know the writers, and ends the attempt. Nothing is lost.
- **Fix:** None was built. The leaver could vouch for the newcomer, as it does while a keeper is absent. But that reset gives up if a version is missing, and would then need a way back to one with all five.
- **Test:** `spares-restart-within-replacement`.
