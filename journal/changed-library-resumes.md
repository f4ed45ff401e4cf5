# A job resumed with a changed library or module

- **Found by:** The project's own list of limits.
- **How it showed:** The new code went on from the old checkpoint without a word.
- **Cause:** Only the executable and scripts were compared.
- **Fix:** The working folder, the user's own linked libraries (from the loader's `--list`), imported Python modules and the
  standard input are compared too. Files that the program opens are not: the launcher cannot tell an input from an output or a
  log, and comparing those would refuse every resumption.
- **Test:** `launch.changes`; the rest is the known issue `changed-input-file-resumes`.
- **Cost:** One run of the loader at each start. Resuming from another working folder needs `--resume`.
