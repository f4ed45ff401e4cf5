# A cut removed lines that had been saved

- **Found by:** Independent testers of kept files and of the operator's tools.
- **How it showed:** A restart of one job removed all 40 lines of another. Steps that began anew each year lost ten. `fdsm load --step` after a finish lost five.
- **Cause:** A job took over any note. The highest step passed for the latest. A length from before a load passed for the checkpoint's.
- **Fix:** A running job holds a lock in the folder's `.fdsm-kept`, and another is refused. Output that follows another job's note is never cut. Of a file's records, those of the checkpoint's step come first, and then the longest. One that was not carried to that step leaves the file alone.
- **Other options:** A lock on the kept file itself would get in the way of the program's own. Sharing a file was tried as a model's own calls: each job listed where its writes landed, and a restart removed only those that were unsaved. With a kill in each job, one line was lost and one came twice, since each removal moves the other job's lines. To be right, every write of both jobs would need one lock and one list, and libc's own writes pass through no hook. That was not built.
- **Test:** `output.cuts`, `test_a_file_that_a_running_job_*`, `test_jobs_that_take_turns_*`, `test_the_higher_step_*` and `test_steps_that_a_load_*`.
- **Cost:** Two running jobs cannot keep one file. One more hidden file for each folder.
