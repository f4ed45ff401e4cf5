# The run after a clean stop took away what the user had added

- **Found by:** Testers of the operator's tools, of users' programs and of checkpoints, and a review.
- **How it showed:** The status was 75, and the next run silently cut the user's lines, or refused a log that had been archived.
- **Cause:** Four ways to stop gave no leave, or a wrong one. The stop came after a checkpoint had taken the files. A rank was killed between the stop and its checkpoint. The last attempt had not yet kept the file. A late call noted the step of a checkpoint in memory.
- **Fix:** A leader that hears of the stop late has the files taken again. The job record says that the job keeps files, and such a job restarts and stops at its next checkpoint. Each rank lists the files that it keeps late, in its working folder: a restore puts those back, and a stop takes them. Notes have the synced step.
- **Other options:** One flag for "stopped" in the record would leave a killed attempt's lines in an idle file. Paths in the checkpoint would miss a file that was first kept after it.
- **Also:** The stop for a rotated file stored a job record that had the step of a checkpoint in memory. It now reads the record anew.
- **Still open:** The flag is zero in a record of 0.4.0, and after a load from the archive, until a rank keeps a file. A loss on the way to a stop before then gives 75 with no leave.
- **Test:** `output.leaving`, and `output.holders`, which edits each file after each stop.
- **Cost:** One flag in the job record, which is zero in older ones. A job that keeps files and cannot restart gives the failure's status, where it gave 75. A hidden file for each rank that keeps a file late.
