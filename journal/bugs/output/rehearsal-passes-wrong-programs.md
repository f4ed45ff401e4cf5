# A rehearsal passed programs that a real run then broke

- **Found by:** Testers of the operator's tools and of users' programs.
- **How it showed:** "Changed nothing" and status 0, for a script whose second job forgot a variable, a model that took its NetCDF index from the file's length, one that printed a wrong line after each restart, and one whose banner came twice after a clean stop.
- **Cause:** Kills and digests were named by their step alone. The kill flushed no formats. Any added line was allowed. No stop was tried.
- **Fix:** Each job has a number, by the order of its start, and its own steps. The kill flushes all that a checkpoint would. An added line counts if, but for its numbers, the unbroken runs print it repeatedly and alike. The checkpoint after the chosen ones gives up the kept files, and rank 0 is killed before any rank goes on, which a program cannot tell from a stop and its next run.
- **Other options:** A real stop would need the whole command to be given again, and a script's earlier lines may not bear that. A line that each rank prints at each start is told from a step's by its count, which a restart at least doubles.
- **Test:** `rehearsal.mistakes`. The model of `rehearsal.drawn` now has the stop's restart too.
- **Cost:** One more restart for each job.
