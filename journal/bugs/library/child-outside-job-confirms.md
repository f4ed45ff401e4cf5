# A rank's child outside the job confirms that rank's lost stores

Status: fixed.

- **Found by:** a reading of `calls/families`, then real processes.
- **How it showed:** A rank forks, maps, stores, and dies or exits without a detach. Its child clears its environment and attaches by the socket's path.
  Its sync and detach succeed. In a job that lends, a kill of the node then loses the store. With or without lending, they also succeed after the next attempt's restore has undone it.
  So it goes too for a child that is forked after the map and calls `exec` without the `FDSM_` variables.
  One that keeps its environment, or its inherited mapping, is a part of the rank: its sync saves the store, or it ends with the attempt.
- **Cause:** Ranks keep no account of their stores, since they end before a restore. A relative outside the job does not end.
  It answers for the rank's stores only while the node still has that rank's handle, and a job that lends drops the handle before they are saved.
- **Fix:** When a rank that has stored is fenced, or goes without a detach, its family inherits the stores: the account opens, with a save in the current interval.
  A relative's sync then saves them, and is fenced if a restore has undone them or the node has lost them. A later checkpoint or a sync by a rank of the family closes the account.
  Two other ways were not tried:
  - Keep the ticket in the family's file, so that every member joins as the rank. That ends helpers which leave the job on purpose, and misses a member that attached before the rank did.
  - Fence a handle outside the job once its family's rank has gone without a detach. That ends children even when nothing was lost.
- **Test:** `Family.AnOrphanOutsideTheJob*`, with the planted bug `ranks-stores-not-inherited`, and `client_orphans`.
- **Cost:** An entry in `absent_` for each such rank. It also [fenced the child of a rank that had synced](orphan-fenced-for-synced-stores.md).
