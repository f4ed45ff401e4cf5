# The simulator asked for copies of a version that a restore had undone

- **Found by:** Seed 930000046726 at 57ac8cad: "the cluster is called healthy with 0 of page 18".
- **Cause:** The checker's error. Between the survey's answers and the check, all five keepers had taken a restore's record and dropped the version from after the checkpoint. The shard had yet to open, so the checker went by the record before.
- **Fix:** A keeper that has recorded a restore is excused for the versions that it undoes. A first form excused all five once one had, which a second reader found too lax.
- **Test:** `Witness.ExpectsCopiesOfAllThatARestoreUnderWayKeeps`.
- **Cost:** None. The product is unchanged.
