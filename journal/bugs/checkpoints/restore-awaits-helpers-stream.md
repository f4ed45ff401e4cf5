# A restore waits for a stream that a thread holds (open)

- **Found by:** an independent tester.
- **How it showed:** A rollback hung if a thread called `fdsm_lock` while it held a kept log by `flockfile`. The release passes.
- **Cause:** From reading the code: since [sections stay shut](restore-cuts-workers-new-line.md) until private state is back, the lock waits for the
  restore, whose flush waits for the stream.
- **Fix:** None has been tried.
- **Test:** `restore-awaits-helpers-stream` in `output.known_issues`, which is expected to fail.
