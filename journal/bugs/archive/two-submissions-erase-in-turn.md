# A requeued `--fresh` erased a later submission's work

- **Found by:** A lead of an independent tester of the launcher.
- **How it showed:** Two batch jobs gave `fdsm run --fresh` for one folder. The first was requeued, and erased the second's checkpoint.
- **Cause:** The record remembers one batch job, so the first one's `--fresh` passed for unspent.
- **Fix:** The note of [a series](series-forgotten-with-its-folder.md) is kept for each batch job, and names its cluster. A later start does not erase another's work there.
- **Test:** `archive.going_on.notes`.
- **Cost:** One small note for each batch job, which stays.
