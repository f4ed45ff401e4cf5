# A restore gets no turn at a busy stream

Status: open.

- **Found by:** an independent tester.
- **How it shows:** A thread held a kept log by `flockfile` for 20 ms a record, and began the next at once. Only four or five rollbacks ended in 40 s.
  The release takes under a second for each.
- **Cause:** So as [not to wait with the list locked](restore-awaits-helpers-stream.md), `reset_c_files` only tries the stream's lock, and naps. It never
  queues, and so misses the gaps.
- **Test:** `restore-starves-for-stream`, in `Helpers`.
