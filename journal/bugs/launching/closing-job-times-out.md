# Commands gave up after a third of a lease, whatever their timeout

- **Found by:** An independent test of the operator's tools.
- **How it showed:** With a killed job and one node that hung, `fdsm dump --timeout 60` failed after 0.4 s, and `fdsm_restore` timed out
  with no timeout set.
- **Cause:** The patience for a launcher's lock was also the timeout for closing the job.
- **Fix:** That has the caller's timeout.
- **Test:** `Presence.ClosingAJobMayTakeAsLongAsTheCallerAllows`.
- **Cost:** None.
