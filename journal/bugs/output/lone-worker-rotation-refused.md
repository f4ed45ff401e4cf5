# A rotation after the last checkpoint was refused outside a job

Status: fixed by [kept prefixes](../../kept-prefixes.md), which replace the code that this describes.

- **Found by:** an independent tester.
- **How it showed:** A program detached and renamed its log. With no kill, the next restore was refused if it had run in a `multiprocessing` child or
  the same process, or had ended by `exec`. The release passes.
- **Cause:** Only `exit` counted as a good end.
- **Fix:** After a detach the rotation [stays](rotation-was-guessed.md), and its saved text is kept for a repeat.
- **Open:** If the new log has text too, the restore is still refused. Ctrl-C in Python's `with` also detaches and ends with no `exit`, and there that text must be cut.
- **Test:** `output.cuts`, `test_outside_a_job_*`. `lone-worker-rotation-refused` in `output.known_issues` has the rest.
