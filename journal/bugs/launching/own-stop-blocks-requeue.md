# A script that stopped its job and requeued itself never ran again

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** Each later start ran nothing and gave 75, despite `--continue`. It had worked in 0.3.0.
- **Cause:** No requeue may undo a user's `fdsm stop`, and the record did not tell that from the script's own.
- **Fix:** A stop from the batch script of the job itself is recorded as such, and a requeue goes on after it. `fdsm batch`, which decides about requeues itself, ends for both kinds.
- **Test:** `launch.clean_stop`, which failed before.
- **Cost:** None.
