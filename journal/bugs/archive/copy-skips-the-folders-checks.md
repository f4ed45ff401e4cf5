# A copy skipped the checks that a folder gets

- **Found by:** An independent tester of archives.
- **How it showed:** After a finish and cleaned disks, the same line with a new input gave the old result, with status 0. A requeued script's first stage took the second stage's copy.
- **Cause:** `check_may_load` repeated some of the folder's checks, from the few fields that the manifest had.
- **Fix:** The manifest carries the job record, and `check_may_build_on` judges folder and copy. If the last checkpoint was copied before the job finished, the manifest is replaced by a rename. Copying it again would have cost a whole copy for one bit.
- **Test:** `archive.going_on.checks`.
- **Cost:** The manifest has a new key. `--continue` no longer extends a finished job from its archive; `--resume` does. Copies of the release do not say whether their job had finished, and pass for unfinished.
