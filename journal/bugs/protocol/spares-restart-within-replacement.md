# Two spares that restarted during a replacement ended the job's attempt

- **Found by:** The simulator, in seed 930000632951 at 57ac8cad: "attempt 4 has ended, although none of its hosts failed".
- **Cause:** The replacement's record was stored, and two keepers restarted before it opened. The newcomer did not count yet, so the next reset needed all five. Such a reset cannot know the writers, and ends the attempt. Nothing is lost.
- **Fix:** The leaver vouches for the newcomer, as it did only while a keeper was absent. That quorum's safety never rested on the absence. If it misses a version or the record, the steward's next reset is one of all five.
- **Test:** `Spares.TwoThatRestartDuringAReplacement*`, `Keepers.AllFiveStartAShardWhose*`, and the planted bug `newcomer-tried-for-ever`.
- **Cost:** That reset of all five waits for a silent leaver until it is half a lease old. It still ends the attempt, but then a third host has failed, or the record was lost.
