# `fdsm stop` gave 0 for a stop that nobody had heard

- **Found by:** An independent tester of the launcher.
- **How it showed:** The command's host was cut off, and its node died while it waited. It exited with 0, and the job ran on.
- **Cause:** A lost connection was taken for a job that had stopped already. A leader also removed the note of a stop before the record had it.
- **Fix:** The command succeeds only once the record has changed. The note is removed after that.
- **Test:** `launch.clean_stop`.
- **Cost:** None.
