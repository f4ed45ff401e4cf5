# Changed Python code resumed the old checkpoint

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Status 0 and wrong bits, with `python3 -u -m model`, an import over several lines, a script that is a link, or a compiled module.
- **Cause:** The search for modules knew none of the four.
- **Fix:** It reads Python's options and whole statements, follows the link, and counts compiled modules and their libraries among the job's input files. `$PYTHONPATH` and `$LD_LIBRARY_PATH` count also where `env` sets them in the command.
- **Test:** `launch.changes`, `test_so_is_one_however_python_finds_it`.
- **Cost:** None.
