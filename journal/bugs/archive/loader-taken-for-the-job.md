# A copy's load was no state of the block

- **Found by:** An independent tester of archives.
- **How it showed:** A branch that never restores was restarted on its own changes. After a load was cut short, other programs read zeros, and `fdsm load --array` cleared the mark.
- **Cause:** The loader's `fdsm_restore` counted as the job's. Only launchers knew of the load.
- **Fix:** The block is `filling` until the loader's checkpoint, and `why_not` refuses every other use. The loader sets nothing of the job's. It tells the record when it falls back to an older copy, and a loader that starts after that checkpoint loads nothing.
- **Test:** `archive.going_on.loads`, `archive.faults` and `job.record`.
- **Cost:** The block has a new state, on the wire and on disk.
