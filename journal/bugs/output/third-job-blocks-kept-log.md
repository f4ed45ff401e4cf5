# A job was refused after two others had added to its log

- **Found by:** An independent tester of the fixes to kept files.
- **How it showed:** Job a ended at a checkpoint, b and c appended, and a's restore was refused. If c had added nothing, a cut off b's lines instead.
- **Cause:** The note had only where the last job had begun.
- **Fix:** For each earlier job, the note lists where the next one began.
- **Other options:** None.
- **Test:** `output.cuts`, `test_a_job_goes_on_after_several_others_*`.
- **Cost:** 16 bytes for each job, up to 1,024 jobs. The release's notes open unchanged.
