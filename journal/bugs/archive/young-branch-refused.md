# A branch that had yet to restore could not go on from its own copy

- **Found by:** An independent tester of the operator's tools. 0.3.0 went on.
- **How it showed:** A job with `--from-archive` was preempted between its load and its `fdsm_restore`. On blank hosts, its own `--continue` was refused.
- **Cause:** A copy passed for one to go back to only if its job had restored. The folder goes back whenever its block is held for a checkpoint.
- **Fix:** The copy's record says so whenever the folder's does.
- **Test:** `archive.going_on.loads`, which failed before.
- **Cost:** None.
