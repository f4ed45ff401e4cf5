# A job resumed with a changed library or module

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by:** The project's own list of limits.
- **How it showed:** The new code went on from the old checkpoint without a word.
- **Cause:** Only the executable and scripts were compared.
- **Fix:** The working folder, the user's own linked libraries (from the loader's `--list`), imported Python modules and the
  standard input are compared too. For files that the program opens, see [changed-input-resumes.md](../arrays/changed-input-resumes.md).
- **Test:** `launch.changes`.
- **Cost:** One run of the loader at each start. Resuming from another working folder needs `--resume`.
