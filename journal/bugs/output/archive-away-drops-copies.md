# Ranks looked at the archive to learn which copies of a prefix to keep

- **Found by:** A tester of the operator's tools.
- **How it showed:** While the archive's mount was away, the lists for all its copies were deleted, so the job could not go on from them. A hung archive stopped the job.
- **Cause:** Each checkpoint listed the archive, and took a missing folder for an empty one.
- **Fix:** The archive's writer lists its steps in a control page, under its claim, while the checkpoint is pinned, and again once it has removed old copies. Ranks read only that. Until a list has come, what earlier runs have left stays.
- **Other options:** `FDSM_ARCHIVE` stays, as a sign that the work has an archive. A first copy may be made after the last rank has ended, and a later `--fresh` would otherwise drop its files.
- **Test:** `output.leaving`.
- **Cost:** A read of a control page at each checkpoint of a prefix.
