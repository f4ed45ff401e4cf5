# A requeued sweep that removed its folder gave its first run a later one's checkpoint

- **Found by:** An independent tester of [the first fix](../launching/requeued-sweep-takes-later-run.md).
- **How it showed:** A script ran one command for two inputs, and removed the folder between them. After a requeue the first run ended with 6014 for 20. That fix had missed the default folder, a first run that failed, and `fdsm run`.
- **Cause:** Only the job record and the submission's stage knew of a series.
- **Fix:** Every launcher notes, outside the folder, which job its batch job has last run there. A second one within a start makes a series.
- **Test:** `archive.going_on.notes`.
- **Cost:** One more small note, which stays. A sweep that skips its finished runs by itself is refused too, since nothing shows which run a line means. It needs a folder for each.
