# A rotation after a detach is refused outside a job (open)

- **Found by:** an independent tester.
- **How it showed:** A program detached and renamed its log. With no kill, the next restore was refused if it had run in a `multiprocessing` child or
  the same process, or had ended by `exec`. The release passes.
- **Cause:** A renaming after the detach is still [noted](own-rotation-repeats-steps.md), and only `exit` forgets it.
- **Fix:** None has been tried.
- **Test:** `lone-worker-rotation-refused` in `output.known_issues`, which is expected to fail. It ends by `exec`.
