# A restart ended a job whose working folder had been renamed

- **Found by:** A review of the launcher's latest changes against 0.2.0.
- **How it showed:** "The program has changed since the job started", although it had not.
- **Cause:** The folder's name is part of a digest, and was looked up again at each restart.
- **Fix:** It is looked up once. The ranks inherit the folder itself.
- **Test:** `launch.changes`, `test_a_job_restarts_in_a_folder_*`.
- **Cost:** None.
