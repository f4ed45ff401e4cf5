# A job's own output was taken for a changed input

- **Found by:** An independent tester of the launcher.
- **How it showed:** The launcher was killed just after the job's first write to a file that it had read. The same command then asked for `--resume`, which 0.2.0 did not.
- **Cause:** The launcher takes such a file off the list of inputs at its next look, up to 0.1 s later.
- **Fix:** The guardian leaves a note, `ranks-killed`, when it has killed a dead launcher's ranks. A file that has only grown, and no later than that, is the job's.
  A file that was rewritten is still refused, and so is any after a power cut: the known issue `own-output-taken-for-input`. The ranks' counts of
  writes die with them, and a script that kills the launcher and replaces an input can be quicker than the guardian. So excusing a rewrite would trade a refusal for a wrong answer.
- **Test:** `test_a_job_resumes_if_its_launcher_died_just_as_it_first_added_to_a_file` and `test_but_not_if_the_file_has_grown_since`, of `launch.writers`.
- **Cost:** Each input's size in the list. What an outsider appends between the launcher's last look and the note passes for the job's.
