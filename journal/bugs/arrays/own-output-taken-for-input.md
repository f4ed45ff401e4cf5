# A job's own output was taken for a changed input

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by:** An independent test of the launcher.
- **How it showed:** The launcher was killed just after the job's first write to a file that it had read. The same command then asked for `--resume`, which 0.2.0 did not.
- **Cause:** The launcher takes such a file off the list of inputs at its next look, up to 0.1 s later.
- **Tried:** The guardian left a note when it had killed a dead launcher's ranks, and a file that had only grown, no later than that, passed for the job's.
  An independent test of the launcher then moved an older, longer variant of an input into place between runs, and the job resumed with other bits and
  status 0: a rename keeps a file's time. That traded a refusal for a wrong answer, and was taken back.
- **Fix:** None. It is the known issue `own-output-taken-for-input`.
- **Test:** `launch.writers`: `test_a_job_resumes_if_its_launcher_died_just_as_it_first_wrote_to_a_file` shows it, and
  `test_so_is_an_older_and_longer_one_that_is_moved_in_after_a_launcher_was_killed` guards against that excuse.
- **Set aside:** The guardian could note each listed file's digest just after it has killed the ranks. It runs at some time after the kill, so a script
  that kills the launcher and replaces an input at once could get in first. That too would trade a refusal for a wrong answer.
