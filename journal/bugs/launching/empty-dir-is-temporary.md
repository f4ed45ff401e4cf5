# `--dir ""` removed the result

- **Found by:** An independent test of the launcher.
- **How it showed:** With an unset variable for `--dir`, the job ran in a temporary folder.
- **Cause:** Empty stood for absent.
- **Fix:** It is refused.
- **Test:** `launch.founding`, `test_an_empty_name_*`.
- **Cost:** None.
