# A restore waited for a stream that a thread held

- **Found by:** an independent tester.
- **How it showed:** A rollback hung if a thread called `fdsm_lock` while it held a kept log by `flockfile`. The release passes.
- **Cause:** Since [sections stay shut](restore-cuts-workers-new-line.md) until private state is back, the lock waited for the restore, whose reset of
  the `FILE` waited for the stream. So did the reset of Fortran's units, and a checkpoint's second flush.
- **Fix:** While sections are shut, the library waits for no stream whose holder is in `fdsm_lock`. It borrows that stream, and the holder stays in
  its call until it has it back. A `FILE` is reset only once sections are open, since even the list of them may be locked by a thread that waits for one.
  A second tester showed that reset waiting with the list locked, while the holder's section opened a file. It now borrows or tries again.
  Letting the restoring process's own sections in was rejected: a thread that gets a lock which the restore has freed would have its line cut.
- **Still open:** `second-flush-awaits-stream`, which the release does not have. A checkpoint's second flush needs that list, and glibc has no way to try its lock.
- **Test:** `Helpers.test_a_restore_waits_for_no_stream_*` and the next, `Writers.test_a_restore_does_not_wait_for_a_fortran_*`, `Sections.test_a_helpers_*`.
- **Cost:** `fdsm_lock` takes a mutex of its process twice.
